#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace varve::pgtypes {

inline constexpr std::string_view kBinaryCopySignature{"PGCOPY\n\377\r\n\0", 11};
// Alone on a line, it ends text or CSV data.
inline constexpr std::string_view kCopyEndMarker = "\\.";
// In the text format, a backslash and the nth letter stand for the nth control character.
inline constexpr std::string_view kCopyEscapeLetters = "bfnrtv";
inline constexpr std::string_view kCopyEscapedControls = "\b\f\n\r\t\v";

// The options of a COPY statement. The defaults are those of a file that `varve load` sends.
struct CopyFormat {
  enum class Kind { kByName, kText, kCsv, kBinary, kParquet, kBundle, kJson, kIceberg };
  // What a CSV row of nothing but delimiters means: spreadsheets write an empty row like that, and databases NULLs.
  enum class EmptyRows { kRefuse, kSkip, kNull };
  static constexpr uint64_t kMostRejects = 100'000;

  Kind kind = Kind::kByName;
  bool header = true;
  bool header_must_match = false;  // The header must name just the columns that are loaded, in their order.
  std::optional<char> delimiter;   // Without it, the header shows it.
  std::string null;
  char quote = '"';
  char escape = '"';
  // Up to release 17, psql sends the end marker of a script's CSV. In a stored file of one column it is a value.
  bool is_from_client = false;
  EmptyRows empty_rows = EmptyRows::kRefuse;
  // As for strptime. Empty for ISO 8601.
  std::string date_format;
  std::string timestamp_format;
  std::string encoding;               // If it was named. UTF-8 is always "UTF8".
  std::optional<bool> decimal_comma;  // Without it a point marks a fraction, unless the file leaves that in doubt.
  bool ignore_extra_columns = false;
  std::optional<bool> multiline;  // Whether quoted values span lines. Without it they do, unless that is in doubt.
  std::string filename_column;    // Gets the name of each row's file.
  // The table that gets the rows which cannot be loaded, as SQL would name it. Without it, they fail the load.
  std::string rejects_table;
  uint64_t reject_limit = kMostRejects;

  // What a load from the store does with its table's record of objects.
  struct Objects {
    bool only_new = false;
    bool reload = false;         // ONLY_NEW also takes those that have lapsed.
    bool forget_others = false;  // Those that the pattern does not match.
    bool mark_loaded = false;    // They count as loaded, and none is read.

    bool operator==(const Objects&) const = default;
  };
  Objects objects;
  std::vector<std::string> partition_by;  // Of an export: the columns that name its folders.

  bool operator==(const CopyFormat&) const = default;
};

enum class CopyEnd { kFromClient, kFromStore, kToClient };

// Throws 0A000 for an option or format that this kind of COPY lacks, and 22023 for a bad value.
CopyFormat ParseCopyFormat(const std::vector<std::pair<std::string, std::optional<std::string>>>& options, CopyEnd end);

}  // namespace varve::pgtypes
