#include "coordinator/session/traced_rows.h"

#include <ranges>

#include "base/hash.h"
#include "pgtypes/bytes.h"
#include "pgtypes/rewritable_rows.h"

namespace varve::coordinator {
namespace {

using pgtypes::Format;

uint64_t SumOfHashes(std::string_view data_rows) {
  uint64_t sum = 0;
  while (!data_rows.empty()) {
    const size_t bytes = 1 + pgtypes::FieldReader(data_rows.substr(1)).Int<uint32_t>();
    sum += HashBytes(data_rows.substr(0, bytes));
    data_rows.remove_prefix(bytes);
  }
  return sum;
}

class TracedRows : public pgtypes::Rows, public pgtypes::Rewritable {
 public:
  TracedRows(std::unique_ptr<pgtypes::Rows> rows, std::shared_ptr<RequestTrace> trace, uint64_t key,
             std::optional<CutShort> first)
      : rows_(std::move(rows)), trace_(std::move(trace)), key_(key), first_(std::move(first)) {}

  const std::vector<pgtypes::ResultColumn>& columns() const override { return rows_->columns(); }

  size_t Encode(size_t limit, std::span<const Format> formats, std::string& out) override {
    if (first_ && sent_ == first_->rows) throw Error(first_->error);
    const size_t begin = out.size();
    size_t count = 0;
    try {
      count = rows_->Encode(first_ ? std::min(limit, first_->rows - sent_) : limit, formats, out);
    } catch (const Error& error) {
      trace_->NoteCutShort(key_, error, sent_);
      throw;
    }
    if (first_ && count == 0) throw Error(first_->error);
    if (sent_ == 0) formats_.assign_range(formats);
    sent_ += count;
    is_hashed_ = is_hashed_ && std::ranges::equal(formats, formats_);
    if (is_hashed_) hash_ += SumOfHashes(std::string_view(out).substr(begin));
    if (is_hashed_ && count == 0) trace_->NoteAnswer(key_, formats_, hash_);
    return count;
  }

  void BeginPart() override { rows_->BeginPart(); }
  bool RewriteWith(const pgtypes::Rewriter& rewriter) override {
    const bool rewrites = TryRewriteWith(*rows_, rewriter);
    is_hashed_ = !rewrites;
    return rewrites;
  }

 private:
  const std::unique_ptr<pgtypes::Rows> rows_;
  const std::shared_ptr<RequestTrace> trace_;
  const uint64_t key_;
  const std::optional<CutShort> first_;
  uint64_t sent_ = 0;
  bool is_hashed_ = true;
  std::vector<Format> formats_;
  uint64_t hash_ = 0;
};

}  // namespace

std::unique_ptr<pgtypes::Rows> TraceRows(std::unique_ptr<pgtypes::Rows> rows, std::shared_ptr<RequestTrace> trace,
                                         uint64_t key, std::optional<CutShort> first) {
  return std::make_unique<TracedRows>(std::move(rows), std::move(trace), key, std::move(first));
}

bool GiveAnswer(pgtypes::Rows& rows, const catalog::pb::RequestTrace::Answer& answer) {
  std::vector formats(rows.columns().size(), Format::kText);
  for (const uint32_t column : answer.binary_columns()) {
    if (column < formats.size()) formats[column] = Format::kBinary;
  }
  uint64_t hash = 0;
  for (std::string some; rows.Encode(SIZE_MAX, formats, some) > 0; some.clear()) {
    hash += SumOfHashes(some);
    rows.BeginPart();  // The client may have fetched them in parts, each with its own timeout.
  }
  return hash == answer.hash();
}

}  // namespace varve::coordinator
