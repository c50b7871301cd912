#include "sql/engine/summary_cell_ids.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <absl/hash/hash.h>
#include <fmt/ranges.h>

#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using Texts = std::vector<std::string>;

// No hash of a class is negative.
constexpr int64_t kClassOfNonMembers = -1;

int64_t ClassOf(const ClassMap& classes, int64_t code) {
  const auto entry = std::ranges::lower_bound(classes.entries, code, {}, &ClassMap::Entry::member);
  return entry != classes.entries.end() && entry->member == code ? entry->found : kClassOfNonMembers;
}

std::string NameOfClass(size_t look_up) { return fmt::format("class_{}", look_up); }

}  // namespace

Texts CellIds::OwnTexts() const {
  Texts whole;
  Texts others;
  for (SummaryKey key : summary_.keys()) {
    key.clear_look_ups();
    if (key.is_whole() || key.grain() != 0) (key.is_whole() ? whole : others).push_back(SpreadText(key));
  }
  whole.append_range(others);
  return whole;
}

Texts CellIds::PartTexts() const {
  Texts parts = OwnTexts();
  for (size_t number = 0; number < look_ups_.size(); ++number) parts.push_back(NameOfClass(number));
  return parts;
}

std::string CellIds::OwnCodeText() const {
  const Texts own = OwnTexts();
  return own.empty() ? "0::BIGINT" : fmt::format("(hash({}) >> 1)::BIGINT", fmt::join(own, ", "));
}

std::string CellIds::AmongOwnCodes(const Integers& codes) const {
  return OwnTexts().size() < 2 ? "" : AmongText(OwnCodeText(), duckdb::LogicalType::BIGINT, codes);
}

Held CellIds::Hold(Probe query, const Set* wanted, const SummaryTarget::Limits& limits) const {
  // The columns that are read or filled in below come first. Each class begins as the code of its member.
  std::string columns = fmt::format("is_after, {} AS own_code, 0::BIGINT AS cell_id", OwnCodeText());
  for (const auto& [number, look_up] : std::views::enumerate(look_ups_)) {
    columns += fmt::format(", {} AS {}", CodeText(ValueOf(look_up.column), target_.TypeOf(look_up.column)),
                           NameOfClass(number));
  }
  query.text = fmt::format("SELECT {}, {} FROM ({}) AS facts", columns,
                           wanted ? "is_needed, * EXCLUDE (is_after, is_needed)" : "* EXCLUDE (is_after)", query.text);
  enum Place : uint8_t { kIsAfter, kOwnCode, kCellId, kFirstClass };
  return target_.Hold(query, limits, [&](duckdb::DataChunk& chunk) {
    chunk.Flatten();
    // A vector may share its values with another, or with held rows.
    const auto replace = [&](size_t place, size_t from) {
      duckdb::Vector own(duckdb::LogicalType::BIGINT, chunk.size());
      int64_t* values = duckdb::FlatVector::GetData<int64_t>(own);
      std::copy_n(duckdb::FlatVector::GetData<int64_t>(chunk.data[from]), chunk.size(), values);
      chunk.data[place].Reference(own);
      return std::span(values, chunk.size());
    };
    const bool* are_after = duckdb::FlatVector::GetData<bool>(chunk.data[kIsAfter]);
    const std::span ids = replace(kCellId, kOwnCode);
    for (const auto& [number, look_up] : std::views::enumerate(look_ups_)) {
      // Classes that have only been renamed go by their new names on both sides.
      const ClassMap& before = look_up.change->moved().empty() ? *look_up.after : *look_up.before;
      for (auto [row, code] : std::views::enumerate(replace(kFirstClass + number, kFirstClass + number))) {
        code = ClassOf(are_after[row] ? *look_up.after : before, code);
        ids[row] = static_cast<int64_t>(absl::HashOf(ids[row], code));
      }
    }
    if (wanted == nullptr) return;
    const bool* are_needed = duckdb::FlatVector::GetData<bool>(chunk.data[kFirstClass + look_ups_.size()]);
    duckdb::SelectionVector kept(chunk.size());
    size_t count = 0;
    for (size_t row = 0; row < chunk.size(); ++row) {
      if (are_needed[row] || wanted->contains(ids[row])) kept.set_index(count++, row);
    }
    chunk.Slice(kept, count);
  });
}

}  // namespace varve::sql
