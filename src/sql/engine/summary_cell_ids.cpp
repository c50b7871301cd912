#include "sql/engine/summary_cell_ids.h"

#include <duckdb/common/types/data_chunk.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <absl/hash/hash.h>
#include <fmt/ranges.h>

#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using Texts = std::vector<std::string>;

constexpr Digest kClassOfNonMembers = {UINT64_MAX, UINT64_MAX};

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
  return own.empty() ? "0::BIGINT" : SelectorText(fmt::to_string(fmt::join(own, ", ")));
}

std::string CellIds::AmongOwnCodes(const Integers& codes) const {
  return OwnTexts().size() < 2 ? "" : AmongText(OwnCodeText(), duckdb::LogicalType::BIGINT, codes);
}

Held CellIds::Hold(Probe query, const Set* wanted, const SummaryTarget::Limits& limits) const {
  // The columns that are read or filled in below come first. Each class begins as the digest of its member.
  std::string columns = fmt::format("is_after, {} AS own_code, 0::BIGINT AS cell_id", OwnCodeText());
  for (const auto& [number, look_up] : std::views::enumerate(look_ups_)) {
    const std::string value = ValueOf(look_up.column);
    const duckdb::LogicalType type = target_.TypeOf(look_up.column);
    columns += fmt::format(", {} AS member_{}, {} AS {}", CodeText(value, type), number, MemberDigestText(value, type),
                           NameOfClass(number));
  }
  query.text = fmt::format("SELECT {}, {} FROM ({}) AS facts", columns,
                           wanted ? "is_needed, * EXCLUDE (is_after, is_needed)" : "* EXCLUDE (is_after)", query.text);
  enum Place : uint8_t { kIsAfter, kOwnCode, kCellId, kFirstMember };
  return target_.Hold(query, limits, [&](duckdb::DataChunk& chunk) {
    chunk.Flatten();
    // A vector may share its values with another, or with held rows.
    const auto copy = [&](size_t place, size_t from) {
      duckdb::Vector own(chunk.data[from].GetType(), chunk.size());
      duckdb::VectorOperations::Copy(chunk.data[from], own, chunk.size(), 0, 0);
      chunk.data[place].Reference(own);
    };
    const bool* are_after = duckdb::FlatVector::GetData<bool>(chunk.data[kIsAfter]);
    copy(kCellId, kOwnCode);
    const std::span ids = IntegersIn(chunk, kCellId);
    for (const auto& [number, look_up] : std::views::enumerate(look_ups_)) {
      // Classes that have only been renamed go by their new names on both sides.
      const ClassMap& before = look_up.change->moved().empty() ? *look_up.after : *look_up.before;
      const size_t place = kFirstMember + 2 * number;
      const std::span codes = IntegersIn(chunk, place);
      copy(place + 1, place + 1);
      for (auto [row, digest] : std::views::enumerate(DigestsIn(chunk, place + 1))) {
        const ClassMap::Entry* entry = (are_after[row] ? *look_up.after : before).Find({codes[row], digest});
        digest = entry != nullptr ? entry->found : kClassOfNonMembers;
        ids[row] = SelectorOf(absl::HashOf(ids[row], digest));
      }
    }
    if (wanted == nullptr) return;
    const bool* are_needed = duckdb::FlatVector::GetData<bool>(chunk.data[kFirstMember + 2 * look_ups_.size()]);
    duckdb::SelectionVector kept(chunk.size());
    size_t count = 0;
    for (size_t row = 0; row < chunk.size(); ++row) {
      if (are_needed[row] || wanted->contains(ids[row])) kept.set_index(count++, row);
    }
    chunk.Slice(kept, count);
  });
}

}  // namespace varve::sql
