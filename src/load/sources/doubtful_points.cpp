#include "load/sources/doubtful_points.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "load/support/vector_leaves.h"
#include "load/values/number_marks.h"

namespace varve::load {
namespace {

constexpr size_t kLookBytes = 256 << 10;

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

void RefuseDoubtfulPoints(LoadSession& session, const SourceFile& file) {
  const std::vector<NumberField>& fields = file.number_fields;
  if (fields.empty() || !MayHaveGroupedNumber(file.path, session.cancel())) return;
  std::vector<std::string> list;
  list.reserve(fields.size());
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
