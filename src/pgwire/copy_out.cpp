#include "pgwire/copy_out.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "pgtypes/bytes.h"
#include "pgtypes/rewritable_rows.h"
#include "pgwire/portal.h"

namespace varve::pgwire {
namespace {

using Kind = pgtypes::CopyFormat::Kind;
using pgtypes::AppendInt;
using pgtypes::AppendMessage;

constexpr char kCopyOutResponse = 'H';
constexpr char kCopyData = 'd';
constexpr char kCopyDone = 'c';

// From a message that this process made, so without FieldReader's checks.
template <std::integral T>
T TakeInt(const char*& from) {
  T value = 0;
  std::memcpy(&value, from, sizeof value);
  from += sizeof value;
  return std::byteswap(value);
}

// Clients take each message for one row, and a binary header to come with the first.
class CopyData : public pgtypes::Rows {
 public:
  CopyData(std::unique_ptr<pgtypes::Rows> rows, const pgtypes::CopyFormat& format)
      : format_(format),
        formats_(ExpandFormats({binary() ? pgtypes::Format::kBinary : pgtypes::Format::kText}, rows->columns().size())),
        rows_(std::move(rows)) {
    const std::string controls = format.kind == Kind::kCsv ? std::string{format.quote, '\r', '\n'}
                                                           : "\\" + std::string(pgtypes::kCopyEscapedControls);
    for (const unsigned char c : controls + *format.delimiter) special_[c] = true;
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
    Rewrite(data_rows, out);
    if (count == 0) End(out);
    if (first && binary()) InsertBinaryHeader(out, start);
    return count;
  }

 private:
  bool binary() const { return format_.kind == Kind::kBinary; }

  void Rewrite(std::string_view data_rows, std::string& out) const {
    for (const char* from = data_rows.data(); from < data_rows.data() + data_rows.size();) {
      TakeInt<char>(from);
      const size_t length = TakeInt<uint32_t>(from) - sizeof(uint32_t);
      const std::string_view body(std::exchange(from, from + length), length);
      AppendMessage(out, kCopyData, [&] { binary() ? void(out += body) : AppendLine(out, body); });
    }
  }

  // Into the message at `start`.
  static void InsertBinaryHeader(std::string& out, size_t start) {
    std::string header(pgtypes::kBinaryCopySignature);
    AppendInt<int64_t>(header, 0);  // No flags, and no extension.
    const char* length_field = out.data() + start + 1;
    std::string lead;
    AppendInt<uint32_t>(lead, TakeInt<uint32_t>(length_field) + header.size());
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

  // In one pass and without a call for each field. False, with nothing appended, if a field needs quotes or escapes.
  bool AppendPlainLine(std::string& out, std::string_view data_row) const {
    const char* from = data_row.data();
    const auto fields = TakeInt<uint16_t>(from);
    const size_t start = out.size();
    const char delimiter = *format_.delimiter;
    bool plain = fields > 0;
    out.resize_and_overwrite(start + data_row.size() + fields * format_.null.size(), [&](char* text, size_t) {
      char* to = text + start;
      for (int field = 0; plain && field < fields; ++field) {
        if (const auto length = TakeInt<int32_t>(from); length == pgtypes::kNullLength) {
          to = std::ranges::copy(format_.null, to).out;
        } else {
          bool special = IsReserved({from, static_cast<size_t>(length)});
          for (const char* end = from + length; from < end; ++from) {
            special |= special_[static_cast<unsigned char>(*to++ = *from)];
          }
          plain = !special;
        }
        *to++ = field == fields - 1 ? '\n' : delimiter;
      }
      return plain ? to - text : start;
    });
    return plain;
  }

  bool IsReserved(std::string_view text) const {
    return format_.kind == Kind::kCsv && (text == format_.null || text == pgtypes::kCopyEndMarker);
  }

  void AppendLine(std::string& out, std::string_view data_row) const {
    if (AppendPlainLine(out, data_row)) return;
    pgtypes::FieldReader fields(data_row);
    for (auto left = fields.Int<uint16_t>(); left > 0; --left) {
      const auto length = fields.Int<int32_t>();
      length == pgtypes::kNullLength ? void(out += format_.null) : AppendField(out, fields.Bytes(length));
      out += left == 1 ? '\n' : *format_.delimiter;
    }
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
  std::array<bool, 256> special_{};            // The bytes that a field cannot hold as they are.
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
