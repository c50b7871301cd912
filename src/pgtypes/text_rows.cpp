#include "pgtypes/text_rows.h"

#include "pgtypes/bytes.h"

namespace varve::pgtypes {
namespace {

class StoredText : public Rows {
 public:
  StoredText(std::vector<ResultColumn> columns, std::vector<std::vector<std::string>> rows)
      : columns_(std::move(columns)), rows_(std::move(rows)) {}

  const std::vector<ResultColumn>& columns() const override { return columns_; }

  // Text is the same in both formats.
  size_t Encode(size_t limit, std::span<const Format>, std::string& out) override {
    const size_t first = next_;
    const size_t full = out.size() + kEncodeBytes;
    for (; next_ < rows_.size() && next_ - first < limit && out.size() < full; ++next_) {
      AppendMessage(out, 'D', [&] {
        AppendInt<int16_t>(out, rows_[next_].size());
        for (const std::string& cell : rows_[next_]) AppendSized(out, [&] { out += cell; });
      });
    }
    return next_ - first;
  }

 private:
  std::vector<ResultColumn> columns_;
  std::vector<std::vector<std::string>> rows_;
  size_t next_ = 0;
};

}  // namespace

std::vector<ResultColumn> TextColumns(const std::vector<std::string>& names) {
  std::vector<ResultColumn> columns;
  columns.reserve(names.size());
  for (const std::string& name : names) columns.push_back({.name = name});
  return columns;
}

std::unique_ptr<Rows> TextRows(std::vector<std::string> column_names, std::vector<std::vector<std::string>> rows) {
  for (const auto& row : rows) VARVE_CHECK(row.size() == column_names.size());
  return std::make_unique<StoredText>(TextColumns(column_names), std::move(rows));
}

}  // namespace varve::pgtypes
