#include "load/number_marks.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "load/vector_leaves.h"

namespace varve::load {
namespace {

constexpr size_t kLookBytes = 256 << 10;
constexpr size_t kGroupDigits = 3;

bool AllDigits(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isdigit); }

std::string_view Unsigned(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  return text.substr(text.starts_with('-') || text.starts_with('+') ? 1 : 0);
}

std::string WithPointsForSpaces(std::string_view text) {
  return absl::StrReplaceAll(text, {{" ", "."}, {"\u00A0", "."}, {"\u202F", "."}});
}

// As 1.002 and 12.345.678.
bool IsGrouped(std::string_view digits) {
  const size_t first = digits.find('.');
  if (first == 0 || first > kGroupDigits || digits.starts_with('0') || !AllDigits(digits.substr(0, first)))
    return false;
  for (digits.remove_prefix(first); !digits.empty(); digits.remove_prefix(kGroupDigits + 1)) {
    if (digits.size() <= kGroupDigits || digits[0] != '.' || !AllDigits(digits.substr(1, kGroupDigits))) return false;
  }
  return true;
}

// A look at the bytes, which spares nearly every file a second parse.
bool MayHaveGroupedNumber(const std::filesystem::path& path, const Cancellation& cancel) {
  constexpr size_t kReach = kGroupDigits + 1;
  const File file(path, O_RDONLY);
  std::string buffer;
  for (uint64_t offset = 0, size = file.Size(); offset < size; offset += kLookBytes) {
    cancel.ThrowIfCanceled();
    const size_t before = std::min<uint64_t>(offset, kReach);
    buffer.resize(before + std::min<uint64_t>(kLookBytes + kReach, size - offset));
    file.ReadAt(offset - before, buffer);
    const auto at = [&](size_t index) { return index < buffer.size() ? buffer[index] : '\n'; };
    const auto is_digit = [&](size_t index) { return absl::ascii_isdigit(at(index)); };
    for (size_t point = buffer.find('.', before); point < before + kLookBytes; point = buffer.find('.', point + 1)) {
      if (!is_digit(point + 3) || is_digit(point + 4) || !is_digit(point + 1) || !is_digit(point + 2)) continue;
      const bool is_time = at(point - 3) == ':';
      if (is_digit(point - 1) && !is_time) return true;
    }
  }
  return false;
}

struct FieldMarks {
  std::string grouped;  // The first such number.
  uint64_t row = 0;
  bool has_padded = false;
  bool has_bare = false;
};

}  // namespace

std::optional<std::string> WithDecimalPoint(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  const std::string_view number = Unsigned(text);
  const size_t comma = std::min(number.size(), number.find(','));
  std::string whole = WithPointsForSpaces(number.substr(0, comma));
  if (number.substr(comma).contains('.') || (whole.contains('.') && !IsGrouped(whole))) return std::nullopt;
  std::erase(whole, '.');
  const std::string_view sign = text.substr(0, text.size() - number.size());
  if (comma == number.size()) return fmt::format("{}{}", sign, whole);
  return fmt::format("{}{}.{}", sign, whole, number.substr(comma + 1));
}

bool MayBeGroupedCode(std::string_view text) {
  const std::string pointed = WithPointsForSpaces(text);
  const std::vector<std::string_view> groups = absl::StrSplit(pointed, '.');
  if (groups.size() < 3 || !std::ranges::all_of(groups, AllDigits)) return false;
  const auto is_byte = [](std::string_view group) {
    return group.size() < kGroupDigits || (group >= "100" && group <= "255");
  };
  return groups.front().size() == kGroupDigits || (groups.size() == 4 && std::ranges::all_of(groups, is_byte));
}

void RefuseDoubtfulPoints(LoadSession& session, const SourceFile& file, std::span<const NumberField> fields) {
  if (fields.empty() || !MayHaveGroupedNumber(file.path, session.cancel())) return;
  std::vector<std::string> list;
  for (const NumberField& field : fields) list.push_back(fmt::format("c{}", field.position));
  std::vector<FieldMarks> marks(fields.size());
  uint64_t rows_before = 0;
  struct PointsMarkFractions {};
  const auto look = [&](auto chunk) {
    for (size_t i = 0; i < fields.size(); ++i) {
      const auto* first = duckdb::FlatVector::GetData<duckdb::string_t>(chunk->data[i]);
      ForEachValue<duckdb::string_t>(chunk->data[i], chunk->size(), [&](const duckdb::string_t& value) {
        const std::string_view number = Unsigned({value.GetData(), value.GetSize()});
        marks[i].has_bare |= !number.contains('.') && !number.empty() && number != "0";
        if (!number.contains('.')) return;
        if (!IsGrouped(number)) throw PointsMarkFractions();
        marks[i].has_padded |= number.ends_with('0');
        if (!marks[i].grouped.empty()) return;
        marks[i].grouped = value.GetString();
        marks[i].row = rows_before + (&value - first) + 1;
      });
    }
    rows_before += chunk->size();
  };
  try {
    session.Stream(fmt::format("SELECT {} FROM {}", fmt::join(list, ", "), ScanSql({&file, 1})), look);
  } catch (const PointsMarkFractions&) {
    return;
  }
  const char delimiter = file.layout.csv.dialect.delimiter;
  const bool has_commas = delimiter == ',' && file.layout.names.size() > 1;
  for (size_t i = 0; i < fields.size(); ++i) {
    // Semicolons go with decimal commas, and a program that pads one fraction with zeros pads them all.
    const bool suggests_thousands =
        delimiter == ';' || (marks[i].has_padded && marks[i].has_bare) || (fields[i].is_whole && !has_commas);
    if (marks[i].grouped.empty() || !suggests_thousands) continue;
    throw Error(sqlstate::kInvalidText,
                "{}, column \"{}\": the point in \"{}\" may mark thousands or a fraction; say which with "
                "--decimal-comma or --decimal-point (DECIMAL_COMMA true or false in COPY)",
                PlaceOfRow(file, marks[i].row), file.layout.names[fields[i].position], marks[i].grouped);
  }
}

}  // namespace varve::load
