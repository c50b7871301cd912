#include "pgwire/copy_out.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "pgtypes/bytes.h"
#include "pgtypes/cells.h"
#include "pgtypes/rewritable_rows.h"
#include "pgwire/portal.h"

namespace varve::pgwire {
namespace {

using Kind = pgtypes::CopyFormat::Kind;
using pgtypes::AppendInt;
using pgtypes::AppendMessage;
using pgtypes::Cells;

constexpr char kCopyOutResponse = 'H';
constexpr char kCopyData = 'd';
constexpr char kCopyDone = 'c';

// Clients take each message for one row, and a binary header to come with the first.
class CopyData : public pgtypes::Rows {
 public:
  CopyData(std::unique_ptr<pgtypes::Rows> rows, const pgtypes::CopyFormat& format)
      : format_(format),
        formats_(ExpandFormats({binary() ? pgtypes::Format::kCopyBinary : pgtypes::Format::kCopyText},
                               rows->columns().size())),
        rows_(std::move(rows)) {
    const std::string controls = format.kind == Kind::kCsv ? std::string{format.quote, '\r', '\n'}
                                                           : "\\" + std::string(pgtypes::kCopyEscapedControls);
    for (const unsigned char c : controls + *format.delimiter) special_[c] = true;
    telling_ = controls + *format.delimiter + '\\';
    rewritten_ = pgtypes::Rewritable::TryRewriteWith(*rows_, std::bind_front(&CopyData::Rewrite, this));
  }

  const std::vector<pgtypes::ResultColumn>& columns() const override { return rows_->columns(); }

  size_t Encode(size_t limit, std::span<const pgtypes::Format>, std::string& out) override {
    if (ended_) return 0;
    const bool first = !std::exchange(begun_, true);
    if (first) Begin(out);
    const size_t start = out.size();
    std::string data_rows;
    const size_t count = rows_->Encode(limit, formats_, rewritten_ ? out : data_rows);
    if (!rewritten_) Rewrite(CellsOf(data_rows, count), count, out);
    if (count == 0) End(out);
    if (first && binary()) InsertBinaryHeader(out, start);
    return count;
  }

 private:
  bool binary() const { return format_.kind == Kind::kBinary; }

  std::span<Cells> CellsOf(std::string_view data_rows, size_t rows) {
    cells_.resize(formats_.size());
    for (Cells& column : cells_) column.Reset(rows);
    pgtypes::FieldReader fields(data_rows);
    for (size_t row = 0; row < rows; ++row) {
      fields.Bytes(1 + sizeof(int32_t) + sizeof(int16_t));  // Its type, its length and its number of fields.
      for (Cells& column : cells_) {
        const auto length = fields.Int<int32_t>();
        if (length != pgtypes::kNullLength) column.bytes += fields.Bytes(length);
        column.EndCell(length == pgtypes::kNullLength);
      }
    }
    for (Cells& column : cells_) column.AddSlack();
    return cells_;
  }

  void Rewrite(std::span<Cells> columns, size_t rows, std::string& out) const {
    if (binary()) return pgtypes::AppendSizedRows(out, kCopyData, columns, rows);
    for (Cells& column : columns) {
      if (!IsPlain(column, rows)) column = AsFields(column, rows);
    }
    pgtypes::AppendRowMessages(out, kCopyData, columns, rows, columns.size(),
                               [columns, delimiter = *format_.delimiter](size_t row, char* to) {
                                 for (const Cells& column : columns) {
                                   to = pgtypes::CopyCell(column[row], to);
                                   *to++ = delimiter;
                                 }
                                 if (!columns.empty()) to[-1] = '\n';
                                 return to;
                               });
  }

  // Into the message at `start`.
  static void InsertBinaryHeader(std::string& out, size_t start) {
    std::string header(pgtypes::kBinaryCopySignature);
    AppendInt<int64_t>(header, 0);  // No flags, and no extension.
    pgtypes::FieldReader length(std::string_view(out).substr(start + 1));
    std::string lead;
    AppendInt<uint32_t>(lead, length.Int<uint32_t>() + header.size());
    out.replace(start + 1, sizeof(uint32_t), lead + header);
  }

  void Begin(std::string& out) {
    AppendMessage(out, kCopyOutResponse, [&] {
      AppendInt<int8_t>(out, binary() ? 1 : 0);
      AppendInt<int16_t>(out, formats_.size());
      for (size_t i = 0; i < formats_.size(); ++i) AppendInt<int16_t>(out, binary() ? 1 : 0);
    });
    if (!format_.header) return;
    AppendMessage(out, kCopyData, [&] {
      for (const pgtypes::ResultColumn& column : columns()) {
        AppendField(out, column.name);
        out += *format_.delimiter;
      }
      out.back() = '\n';
    });
  }

  void End(std::string& out) {
    if (binary()) AppendMessage(out, kCopyData, [&] { AppendInt<int16_t>(out, -1); });
    AppendMessage(out, kCopyDone, [] {});
    ended_ = true;
  }

  // Whether each cell is its own field. Only those with a backslash can be the end marker.
  bool IsPlain(const Cells& column, size_t rows) const {
    const std::string_view bytes(column.bytes.data(), column.starts[rows]);
    if (std::ranges::any_of(telling_, [&](char c) { return bytes.contains(c); })) return false;
    const bool is_csv = format_.kind == Kind::kCsv;
    for (size_t row = 0; row < rows; ++row) {
      if (column.nulls[row] != 0 ? !format_.null.empty() : is_csv && column[row] == format_.null) return false;
    }
    return true;
  }

  Cells AsFields(const Cells& column, size_t rows) const {
    Cells fields;
    fields.Reset(rows);
    for (size_t row = 0; row < rows; ++row) {
      column.nulls[row] != 0 ? void(fields.bytes += format_.null) : AppendField(fields.bytes, column[row]);
      fields.EndCell(false);
    }
    fields.AddSlack();
    return fields;
  }

  bool IsReserved(std::string_view text) const {
    return format_.kind == Kind::kCsv && (text == format_.null || text == pgtypes::kCopyEndMarker);
  }

  void AppendField(std::string& out, std::string_view text) const {
    const bool plain = std::ranges::none_of(text, [&](unsigned char c) { return special_[c]; });
    if ((format_.kind == Kind::kCsv && !plain) || IsReserved(text)) {
      AppendQuoted(out, text);
    } else if (plain) {
      out += text;
    } else {
      AppendEscaped(out, text);
    }
  }

  void AppendQuoted(std::string& out, std::string_view text) const {
    out += format_.quote;
    for (const char c : text) {
      if (c == format_.quote || c == format_.escape) out += format_.escape;
      out += c;
    }
    out += format_.quote;
  }

  void AppendEscaped(std::string& out, std::string_view text) const {
    for (const char c : text) {
      if (special_[static_cast<unsigned char>(c)]) out += '\\';
      const size_t control = pgtypes::kCopyEscapedControls.find(c);
      out += control == std::string_view::npos ? c : pgtypes::kCopyEscapeLetters[control];
    }
  }

  const pgtypes::CopyFormat format_;
  const std::vector<pgtypes::Format> formats_;
  std::array<bool, 256> special_{};  // The bytes that a field cannot hold as they are.
  std::string telling_;              // Those, and a backslash.
  std::vector<Cells> cells_;
  const std::unique_ptr<pgtypes::Rows> rows_;  // After all that Rewrite reads, which it may call until its end.
  bool rewritten_ = false;
  bool begun_ = false;
  bool ended_ = false;
};

}  // namespace

std::unique_ptr<pgtypes::Rows> AsCopyData(std::unique_ptr<pgtypes::Rows> rows, const pgtypes::CopyFormat& format) {
  return std::make_unique<CopyData>(std::move(rows), format);
}

}  // namespace varve::pgwire
