#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "pgtypes/bytes.h"
#include "pgtypes/values.h"

struct UConverter;

namespace varve::pgwire {

// Converts between the UTF-8 that Varve holds and what a client writes. For UTF-8 clients, it leaves all as it is.
class ClientEncoding {
 public:
  static constexpr std::string_view kUtf8 = "UTF8";
  // PostgreSQL's name for an encoding, however it is spelled. Throws 0A000 for one that is not supported.
  static std::string NameOf(std::string_view spelling);

  // `name` is one of NameOf's.
  void Use(std::string_view name);
  bool is_utf8() const { return !converter_; }

  // As FieldReader::Text.
  std::string ReadText(pgtypes::FieldReader& reader) const;
  // A binary one must have its type by now.
  void Decode(pgtypes::Parameter& parameter) const;

  // These throw 22P05 for a character that the encoding lacks.
  std::string Encode(std::string_view text) const;
  // As Rows::Encode. Messages other than DataRow pass unchanged.
  size_t EncodeRows(pgtypes::Rows& rows, size_t limit, std::span<const pgtypes::Format> formats,
                    std::string& out) const;
  // With their names and values encoded, for COPY.
  std::unique_ptr<pgtypes::Rows> Encoded(std::unique_ptr<pgtypes::Rows> rows) const;

  // For messages that must get through: such a character becomes a question mark.
  std::string EncodeLossily(std::string_view text) const;

 private:
  std::string Decode(std::string_view bytes) const;
  std::optional<std::string> TryEncode(std::string_view text, bool lossily) const;

  std::string name_{kUtf8};
  std::shared_ptr<UConverter> converter_;
};

}  // namespace varve::pgwire
