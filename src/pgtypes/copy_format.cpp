#include "pgtypes/copy_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/text.h"
#include "base/units.h"
#include "embedded/date_format.h"

namespace varve::pgtypes {
namespace {

using Kind = CopyFormat::Kind;
using EmptyRows = CopyFormat::EmptyRows;

template <typename Choice>
Choice Choose(std::string_view option, const std::string& text, const std::map<std::string, Choice>& choices) {
  if (const auto found = choices.find(Lowercase(text)); found != choices.end()) return found->second;
  throw Error(sqlstate::kInvalidParameter, "the COPY option {} cannot be \"{}\"", option, text);
}

Kind ParseKind(const std::string& name, CopyEnd end) {
  if (name == "text") return Kind::kText;
  if (name == "csv") return Kind::kCsv;
  if (name == "binary") return Kind::kBinary;
  if (name == "parquet") return Kind::kParquet;
  if ((name == "json" || name == "jsonl" || name == "ndjson") && end != CopyEnd::kToClient) return Kind::kJson;
  if (name == "iceberg" && end != CopyEnd::kFromClient) return Kind::kIceberg;
  if (name == "bundle" && end == CopyEnd::kFromClient) return Kind::kBundle;
  throw Error(sqlstate::kNotSupported, "this kind of COPY has no format \"{}\"", name);
}

CopyFormat Defaults(Kind kind) {
  switch (kind) {
    case Kind::kText:
      return {.kind = kind, .header = false, .delimiter = '\t', .null = "\\N", .empty_rows = EmptyRows::kNull};
    case Kind::kCsv:
    case Kind::kBinary:
      return {.kind = kind, .header = false, .empty_rows = EmptyRows::kNull, .multiline = true};
    default:
      return {.kind = kind};
  }
}

char ParseMark(std::string_view option, const std::string& text) {
  if (text.size() == 1 && absl::ascii_isascii(text[0]) && text != "\n" && text != "\r") return text[0];
  throw Error(sqlstate::kInvalidParameter, "the COPY option {} must be one ASCII character, such as ';' or E'\\t'",
              option);
}

// Those that do not say how a file is written.
bool ApplyToLoad(const std::string& name, const std::string& value, CopyEnd end, CopyFormat& format) {
  const bool from_store = end == CopyEnd::kFromStore;
  const bool can_reject = format.kind != Kind::kText && format.kind != Kind::kBinary;
  if (name == "filename_column" && !value.empty()) {
    format.filename_column = value;
  } else if (name == "rejects_table" && can_reject && !value.empty()) {
    format.rejects_table = value;
  } else if (name == "reject_limit" && can_reject) {
    if (!absl::SimpleAtoi(value, &format.reject_limit) || format.reject_limit > CopyFormat::kMostRejects) {
      throw Error(sqlstate::kInvalidParameter, "REJECT_LIMIT must be from 0 to {}", CopyFormat::kMostRejects);
    }
  } else if (name == "only_new" && from_store) {
    format.objects.only_new = ParseSwitch(name, value);
  } else if (name == "reload" && from_store) {
    format.objects.reload = ParseSwitch(name, value);
  } else if (name == "forget_deleted" && from_store) {
    format.objects.forget_others = ParseSwitch(name, value);
  } else if (name == "mark_loaded" && from_store) {
    format.objects.mark_loaded = ParseSwitch(name, value);
  } else {
    return false;
  }
  return true;
}

// False if the format has no such option.
bool Apply(const std::string& name, const std::string& value, CopyEnd end, CopyFormat& format) {
  const bool has_lines = format.kind != Kind::kBinary && format.kind != Kind::kParquet && format.kind != Kind::kJson &&
                         format.kind != Kind::kIceberg;
  const bool has_quotes = has_lines && format.kind != Kind::kText;
  const bool reads = end != CopyEnd::kToClient;
  if (name == "header" && has_lines) {
    format.header_must_match = reads && Lowercase(value) == "match";
    format.header = format.header_must_match || ParseSwitch(name, value);
  } else if (name == "delimiter" && has_lines) {
    format.delimiter = ParseMark(name, value);
  } else if (name == "null" && has_lines) {
    format.null = value;
  } else if (name == "quote" && has_quotes) {
    format.quote = ParseMark(name, value);
  } else if (name == "escape" && has_quotes) {
    format.escape = ParseMark(name, value);
  } else if (name == "multiline" && has_quotes && reads) {
    format.multiline = Lowercase(value) == "auto" ? std::nullopt : std::optional(ParseSwitch(name, value));
  } else if (name == "empty_rows" && has_quotes && reads) {
    format.empty_rows = Choose<EmptyRows>(
        name, value, {{"refuse", EmptyRows::kRefuse}, {"skip", EmptyRows::kSkip}, {"null", EmptyRows::kNull}});
  } else if ((name == "dateformat" || name == "timestampformat") && format.kind != Kind::kBinary && reads) {
    const embedded::DateFormat checked(value);
    (name == "dateformat" ? format.date_format : format.timestamp_format) = value;
  } else if (name == "partition_by" && (format.kind == Kind::kCsv || format.kind == Kind::kParquet) && !reads) {
    format.partition_by = absl::StrSplit(value, '\0');
  } else if (name == "encoding") {
    // These are PostgreSQL's names. ICU would take the second for UTF-16.
    std::string letters = Lowercase(value);
    std::erase_if(letters, [](char c) { return c == '-' || c == '_' || c == ' '; });
    const bool is_utf8 = letters == "utf8" || letters == "unicode";
    format.encoding = is_utf8 ? "UTF8" : value;
    return is_utf8 || ((has_lines || format.kind == Kind::kJson) && reads);
  } else if (name == "decimal_comma" && has_lines && reads) {
    format.decimal_comma = ParseSwitch(name, value);
  } else if (name == "ignore_extra_columns" && format.kind != Kind::kBinary && reads) {
    format.ignore_extra_columns = ParseSwitch(name, value);
  } else {
    return name == "format" || (reads && format.kind != Kind::kIceberg && ApplyToLoad(name, value, end, format));
  }
  return true;
}

// Each of these would let one text mean two things.
void CheckMarks(const CopyFormat& format) {
  const char delimiter = format.delimiter.value_or(',');
  const bool is_text = format.kind == Kind::kText;
  const bool is_escape = delimiter == '\\' || delimiter == '.' || absl::ascii_isalnum(delimiter);
  if (is_text ? is_escape : delimiter == format.quote || delimiter == format.escape) {
    throw Error(sqlstate::kInvalidParameter, "the COPY delimiter cannot be \"{}\" in this format", delimiter);
  }
  if (format.null.find_first_of({delimiter, '\r', '\n', is_text ? delimiter : format.quote}) != std::string::npos) {
    throw Error(sqlstate::kInvalidParameter, "the COPY option null cannot hold a delimiter, quote or line ending");
  }
}

}  // namespace

CopyFormat ParseCopyFormat(const std::vector<std::pair<std::string, std::optional<std::string>>>& options,
                           CopyEnd end) {
  const std::map by_name(options.begin(), options.end());
  const auto named = by_name.find("format");
  const Kind unnamed = end == CopyEnd::kFromStore ? Kind::kByName : Kind::kText;
  CopyFormat format = Defaults(named == by_name.end() ? unnamed : ParseKind(Lowercase(*named->second), end));
  for (const auto& [name, value] : options) {
    if (!Apply(name, value.value_or(""), end, format)) {
      throw Error(sqlstate::kNotSupported, "the COPY option {} '{}' is not supported with this format and direction",
                  name, absl::StrReplaceAll(value.value_or(""), {{std::string(1, '\0'), ", "}}));
    }
  }
  if (by_name.contains("reject_limit") && format.rejects_table.empty()) {
    throw Error(sqlstate::kInvalidParameter, "REJECT_LIMIT needs a REJECTS_TABLE for the bad rows");
  }
  if (format.header_must_match && format.ignore_extra_columns) {
    throw Error(sqlstate::kInvalidParameter,
                "HEADER match allows no extra column, so it cannot go with IGNORE_EXTRA_COLUMNS");
  }
  if (format.objects.reload && !format.objects.only_new) {
    throw Error(sqlstate::kInvalidParameter,
                "RELOAD needs ONLY_NEW, and then loads the objects that the table's record lacks; a COPY with neither "
                "loads every object");
  }
  if (format.objects.only_new && format.objects.mark_loaded) {
    throw Error(sqlstate::kInvalidParameter, "MARK_LOADED reads no object, so it cannot go with ONLY_NEW");
  }
  format.is_from_client = format.kind == Kind::kCsv && end == CopyEnd::kFromClient;
  if (!by_name.contains("escape")) format.escape = format.quote;
  if (!format.delimiter && (!format.header || end == CopyEnd::kToClient)) format.delimiter = ',';
  CheckMarks(format);
  return format;
}

}  // namespace varve::pgtypes
