#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

// Values as PostgreSQL clients send and receive them.
namespace varve::pgtypes {

using TypeOid = uint32_t;  // 0 leaves a parameter's type open.
inline constexpr TypeOid kTextOid = 25;

enum class Format {
  kText,
  kBinary,
  kCopyText,    // Text that no driver parses as PostgreSQL's type, so it can keep the nanoseconds that this lacks.
  kCopyBinary,  // As kCopyText does, it keeps the spelling of JSON in nested values.
};

inline Format OnTheWire(Format format) {
  return format == Format::kText || format == Format::kCopyText ? Format::kText : Format::kBinary;
}

struct Parameter {
  TypeOid type = 0;
  Format format = Format::kText;
  std::optional<std::string> bytes;  // Empty for NULL.
  TypeOid described = 0;             // What the client was told, if it left the type open and asked.
};

struct ResultColumn {
  std::string name;
  TypeOid type = kTextOid;
  int16_t length = -1;
  int32_t modifier = -1;
};

struct Description {
  std::vector<TypeOid> parameters;
  std::optional<std::vector<ResultColumn>> columns;  // Empty for a statement that returns no rows.
};

inline constexpr size_t kEncodeBytes = size_t{1} << 20;

// A result on its way to the client. For one thread at a time.
class Rows {
 public:
  virtual ~Rows() = default;

  virtual const std::vector<ResultColumn>& columns() const = 0;
  // Appends at most `limit` rows, and at most about kEncodeBytes, to `out` as whole DataRow messages. `formats` has one
  // entry per column. Returns the number of rows, which is 0 only at the end. Throws if the result is cut short.
  virtual size_t Encode(size_t limit, std::span<const Format> formats, std::string& out) = 0;
  // The client asks for another part, with a FETCH or a further Execute.
  virtual void BeginPart() {}
};

}  // namespace varve::pgtypes
