#include "sql/derived/derived_use.h"

#include <fmt/ranges.h>

#include <ranges>

#include "catalog/files/masked_file.h"

namespace varve::sql {

using catalog::pb::DerivedDefinition;

std::vector<const catalog::DerivedSet*> DerivedUse::SetsFor(const catalog::TableDefinition& table,
                                                            DerivedDefinition::Kind kind) const {
  if (has_given_up_) return {};
  auto sets = files_.back()->SetsFor(table, kind);
  std::erase_if(sets, [&](const catalog::DerivedSet* set) { return !rights_.Allow(*set); });
  was_offered_ |= !sets.empty();
  return sets;
}

bool DerivedUse::CatchUp(const Lag& lag) {
  auto newer = await_step_ ? await_step_(lag) : nullptr;
  if (!newer) return false;
  files_.push_back(std::move(newer));
  return true;
}

void DerivedUse::NoteListed(const catalog::Table& table,
                            const google::protobuf::RepeatedPtrField<catalog::pb::DataFile>& files) {
  // A smaller table is scanned whole in a few milliseconds.
  constexpr uint64_t kFewestRows = 4'000'000;
  if (table.row_count() < kFewestRows) return;
  // The small files of the latest loads are many, and say little about the times that it reads.
  constexpr uint64_t kFewestRowsOfFile = 1 << 16;
  Listing& listing = listed_[table.definition().id];
  uint64_t rows = 0;
  for (const catalog::pb::DataFile& file : files) {
    rows += file.row_count();
    if (file.row_count() >= kFewestRowsOfFile) listing.files.push_back(catalog::DataId(file));
  }
  listing.most_rows = std::max(listing.most_rows, rows);
}

void DerivedUse::NoteServed(const catalog::TableDefinition& table, const catalog::DerivedSet& set, size_t files) {
  if (NoteOf(table, set).files == 0) NoteLookedUp(ColumnsLookedUpBy(set.definition->stored));
  NoteOf(table, set).files += files;
  last_served_ = set.id;
  std::vector<std::string_view> names;
  for (const Note& note : notes_ | std::views::values) {
    if (note.files > 0) names.push_back(note.name);
  }
  if (show_) show_(fmt::to_string(fmt::join(names, ", ")));
}

void DerivedUse::NoteUnused(const catalog::TableDefinition& table, const catalog::DerivedSet& set,
                            std::string_view reason) {
  Note& note = NoteOf(table, set);
  note.reason = reason;
  // One reason for each kind keeps the history small.
  if (!first_reasons_.try_emplace(set.definition->stored.kind(), fmt::format("not {}: {}", note.name, reason)).second)
    return;
  const bool has_served = std::ranges::any_of(notes_ | std::views::values, &Note::files);
  if (!has_served && show_) show_(fmt::to_string(fmt::join(first_reasons_ | std::views::values, "; ")));
}

std::vector<std::string> DerivedUse::Describe() const {
  std::vector<std::string> lines;
  for (const Note& note : notes_ | std::views::values) {
    lines.push_back(note.files > 0 ? fmt::format("Served by {}, for {} files", note.name, note.files)
                                   : fmt::format("Not served by {}: {}", note.name, note.reason));
  }
  std::ranges::sort(lines, std::greater());
  return lines;
}

bool DerivedUse::GiveUpAfter(const Error& error) {
  // These classes are the store's failures, and damage.
  const bool is_of_files = error.code().starts_with("58") || error.code().starts_with("XX");
  if (!is_of_files || !was_offered_ || has_given_up_) return false;
  GiveUp(error.what());
  host_.DropDamaged(error);
  return true;
}

void DerivedUse::GiveUp(std::string_view reason) {
  has_given_up_ = true;
  notes_.clear();
  if (show_) show_(fmt::format("not used: {}", reason));
}

DerivedUse::Note& DerivedUse::NoteOf(const catalog::TableDefinition& table, const catalog::DerivedSet& set) {
  Note& note = notes_[{table.id, set.id}];
  if (note.name.empty()) note.name = NameOfDerived(table, set.definition->stored);
  return note;
}

std::string NameOfDerived(const catalog::TableDefinition& table, const DerivedDefinition& definition) {
  for (const auto& declared : table.options.derived()) {
    if (declared.definition().kind() == definition.kind() && declared.definition().spec() == definition.spec()) {
      return declared.name();
    }
  }
  return fmt::format("{}_{}_{:06x}", table.name.name,
                     definition.kind() == DerivedDefinition::SUMMARY ? "summary" : "copy",
                     catalog::IdOf(definition) >> 40);
}

}  // namespace varve::sql
