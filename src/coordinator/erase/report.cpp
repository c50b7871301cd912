#include "coordinator/erase/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/cancel_scope.h"
#include "catalog/files/table_files.h"
#include "catalog/state/state.h"
#include "sql/derived/copy_order.h"

namespace varve::coordinator {
namespace {

using catalog::Catalog;
using catalog::FamilyId;
using catalog::kNever;
using catalog::TableDefinition;
using catalog::TableHistory;
using catalog::TableId;
using catalog::Version;

std::vector<catalog::IndexedFile> KeptFiles(const TableHistory& table) {
  CancelScope::ThrowIfCanceled();  // The report may ask this of every table.
  std::vector<catalog::IndexedFile> files;
  for (const catalog::FileIndex& index : table.indexes()) files.append_range(index.Changed(0, kNever - 1));
  return files;
}

class Reporter {
 public:
  Reporter(const Catalog& before, const Catalog& after, const Erasure& erasure, const ErasureOutcome& outcome,
           catalog::Visibility& visibility)
      : before_(before), after_(after), erasure_(erasure), outcome_(outcome), visibility_(visibility) {
    own_families_.insert(FamilyOf(erasure.name));
    for (const TableId id : erasure.tables) {
      own_families_.insert(families().Of(id));
      const auto definition = LastDefinitionOfTable(before, id);
      for (const catalog::pb::TableRef& source : definition->options.cloned_from()) {
        source_names_.insert(catalog::KeyOf({source.schema(), source.name()}));
        source_families_.insert(FamilyOf({source.schema(), source.name()}));
      }
      for (const catalog::IndexedFile& file : KeptFiles(*before.state().tables.Find(id)))
        own_files_.insert(file.data_id());
    }
  }

  ReportRows Run() && {
    AddRewrites();
    for (const TableId id : erasure_.tables) AddExpiry(id);
    if (erasure_.live == 0 && before_.state().tables.HolderOf(erasure_.name, before_.version()))
      Remains("view", OwnName(), "a view has the name today, and the tables that it reads are not touched");
    for (const auto& [id, table] : after_.state().tables.all()) AddIfRelated(id, table);
    AddTags();
    AddMappings();
    AddPins();
    Remains("log", "", "file bounds and conditions stay in the catalog until a later checkpoint");
    Remains("other copies", "",
            "sys.query_history may quote erased values; backups, exports, loaded files, rejects and tables made by "
            "queries");
    done_.append_range(remains_);
    return std::move(done_);
  }

 private:
  void Did(const char* verb, const char* participle, std::string kind, std::string name, std::string detail) {
    done_.push_back({outcome_.is_dry_run ? fmt::format("would {}", verb) : participle, std::move(kind), std::move(name),
                     std::move(detail)});
  }

  void Remains(std::string kind, std::string name, std::string detail) {
    std::vector<std::string> row = {"remains", std::move(kind), std::move(name), std::move(detail)};
    if (listed_.insert(row).second) remains_.push_back(std::move(row));
  }

  const catalog::Families& families() const { return after_.state().tables.families(); }
  FamilyId FamilyOf(const catalog::TableName& name) const { return families().Of(catalog::KeyOf(name)); }
  bool IsOwn(FamilyId family) const { return family != 0 && own_families_.contains(family); }
  bool IsSource(FamilyId family) const { return family != 0 && source_families_.contains(family); }
  std::string OwnName() const { return catalog::DisplayName(erasure_.name); }

  // The test is that of sys.history, for the last table that had the name.
  bool MayName(const catalog::TableName& name) const {
    if (visibility_.rights().is_admin() || catalog::KeyOf(name) == catalog::KeyOf(erasure_.name)) return true;
    const auto last = after_.state().tables.LastNaming(name);
    return last && visibility_.OpensAnyVersion(last->table);
  }

  void AddRewrites() {
    if (outcome_.masked_files > 0)
      Did("rewrite", "rewritten", "masked files", OwnName(),
          fmt::format("{} with deleted rows", outcome_.masked_files));
    if (outcome_.files_of_dropped_columns > 0) {
      Did("rewrite", "rewritten", "dropped columns", OwnName(),
          fmt::format("{} of its files, which may have their values", outcome_.files_of_dropped_columns));
    }
    if (outcome_.derived_parts > 0) {
      Did("rewrite", "rewritten", "derived files", OwnName(),
          fmt::format("{} of the parts of its sorted copies and summaries", outcome_.derived_parts));
    }
  }

  void AddExpiry(TableId id) {
    const TableHistory& earlier = *before_.state().tables.Find(id);
    const TableHistory* present = after_.state().tables.Find(id);
    TableHistory later = present ? *present : earlier;
    later.Expire(outcome_.through, after_.slot());
    const bool is_live = id == erasure_.live;
    const std::string kind = is_live ? "table" : "dropped table";
    const std::string name = catalog::DisplayName(LastDefinitionOfTable(before_, id)->name);
    if (later.horizon() > earlier.horizon())
      Did("expire", "expired", kind, name,
          fmt::format("its versions {} to {}", earlier.horizon(), later.horizon() - 1));
    expired_.emplace_back(later.created(), later.horizon());
    const bool keeps_past =
        is_live ? !earlier.VersionsIn(later.horizon(), before_.version()).empty() : later.horizon() < later.dropped();
    if (keeps_past) Remains(kind, name, fmt::format("RETAIN keeps its versions from {} on", later.horizon()));
  }

  // Gives the reason why another table may have the rows, if there is one.
  std::optional<std::string> Relation(const TableHistory& other, const TableDefinition& definition) {
    for (const catalog::pb::TableRef& source : definition.options.cloned_from()) {
      const catalog::TableName name{source.schema(), source.name()};
      if (!IsOwn(FamilyOf(name))) continue;
      if (MayName(name)) return fmt::format("it is a clone of \"{}\"", catalog::DisplayName(name));
      return fmt::format("it is a clone of a table whose names are linked with \"{}\"", OwnName());
    }
    const auto is_own_source = [&](const catalog::pb::TableRef& source) {
      return source_names_.contains(catalog::KeyOf({source.schema(), source.name()})) ||
             IsSource(FamilyOf({source.schema(), source.name()}));
    };
    if (std::ranges::any_of(definition.options.cloned_from(), is_own_source))
      return fmt::format("it was cloned from the same source as \"{}\"", OwnName());
    const auto is_shared = [&](const catalog::IndexedFile& file) { return own_files_.contains(file.data_id()); };
    if (std::ranges::any_of(KeptFiles(other), is_shared)) return fmt::format("it shares files with \"{}\"", OwnName());
    const FamilyId family = families().Of(definition.id);
    if (IsOwn(family)) return fmt::format("renames or rebuilds link its names with \"{}\"", OwnName());
    if (IsSource(family)) return fmt::format("\"{}\" is a clone of it, or of a table that shared its names", OwnName());
    return std::nullopt;
  }

  void AddIfRelated(TableId id, const TableHistory& other) {
    if (erasure_.tables.contains(id) || other.horizon() >= other.dropped()) return;
    const auto definition = LastDefinitionOfTable(after_, id);
    const auto relation = definition ? Relation(other, *definition) : std::nullopt;
    const catalog::Lineage* lineage = relation ? lineages_.Of(id) : nullptr;
    if (!lineage) return;
    // A table that was replaced or brought back is erased by the name of the last one in its line.
    const TableId last = LastDefinitionOfTable(after_, lineage->last.id) ? lineage->last.id : id;
    if (!named_.insert(last).second) return;
    RemainsIn(after_.state().tables.Find(last)->dropped() == kNever ? "table" : "dropped table", last, *relation);
  }

  void RemainsIn(std::string kind, TableId id, std::string detail) {
    const catalog::Lineage* lineage = lineages_.Of(id);
    if (!lineage) return;
    if (!visibility_.OpensAnyVersion(id))
      return Remains(std::move(kind), "", "you may not read it; an administrator's DRY RUN names it");
    Remains(std::move(kind), catalog::DisplayName(after_.state().tables.FateOf(id, after_.version())->name),
            std::move(detail));
  }

  // A related table that only a tag keeps is listed nowhere else, and no VACUUM could free it.
  void AddTags() {
    const auto& tags = after_.state().tags->all();
    if (tags.empty()) return;
    for (const auto& [id, table] : after_.state().tables.all()) {
      const bool is_erased = erasure_.tables.contains(id);
      if (!table.IsLasting() || (!is_erased && table.horizon() < table.dropped())) continue;
      catalog::TableHistory later = table;
      if (is_erased) later.Expire(outcome_.through, after_.slot());
      for (const auto& [name, tag] : tags) {
        const auto kept = tag.version() < later.horizon() ? table.At(tag.version()) : nullptr;
        if (!kept || kept->definition().kind != catalog::pb::TABLE) continue;
        if (is_erased || Relation(table, kept->definition()))
          Remains("tag", name, fmt::format("it keeps version {} readable until it is dropped", tag.version()));
      }
    }
  }

  // Another table's copy that is sorted by a column of this one keeps a list of its keys.
  void AddMappings() {
    const catalog::DerivedFiles& registry = *after_.state().derived;
    const auto is_own = [&](const sql::pb::Attribute::LookUp& look_up) {
      return IsOwn(FamilyOf({look_up.schema(), look_up.table()}));
    };
    const auto looks_up = [&](const sql::pb::Attribute& by) { return std::ranges::any_of(by.look_ups(), is_own); };
    for (const auto& [id, set] : registry.sets()) {
      const catalog::pb::DerivedDefinition& definition = set->definition->stored;
      if (definition.kind() != catalog::pb::DerivedDefinition::SORTED_COPY || set->parts.empty() ||
          std::ranges::none_of(sql::SpecOfCopy(definition).order(), looks_up))
        continue;
      for (const TableId claimant : registry.ClaimantsOf(id))
        RemainsIn("sorted copy", claimant,
                  fmt::format("it is sorted by \"{}\", and lists that table's keys", OwnName()));
    }
  }

  void AddPins() {
    if (!outcome_.pins) return Remains("pin", "", "a coordinator did not answer, so its pins are unknown");
    for (const pb::Activity& activity : *outcome_.pins) {
      for (const pb::PinRecord& pin : activity.pins()) {
        const auto has_it = [&](const auto& range) {
          return range.first <= pin.version() && pin.version() < range.second;
        };
        if (std::ranges::none_of(expired_, has_it)) continue;
        Remains("pin", visibility_.rights().is_admin() ? pin.query_id() : "",
                fmt::format("an open statement or transaction can read version {} until it ends", pin.version()));
      }
    }
  }

  const Catalog& before_;
  const Catalog& after_;
  const Erasure& erasure_;
  const ErasureOutcome& outcome_;
  catalog::Visibility& visibility_;
  catalog::Lineages lineages_{[this](TableId id) { return after_.state().tables.FateOf(id, after_.version()); }};
  // These three are the families of the erased tables, those of the tables that they were cloned from, and their files.
  std::set<FamilyId> own_families_;
  std::set<FamilyId> source_families_;
  DataFiles own_files_;
  std::set<catalog::NameKey> source_names_;           // These outlast the families of sources that are forgotten.
  std::vector<std::pair<Version, Version>> expired_;  // Each range leaves out its end.
  std::set<TableId> named_;                           // These related tables are listed already.
  ReportRows done_;
  ReportRows remains_;
  std::set<std::vector<std::string>> listed_;
};

}  // namespace

ReportRows Report(const Catalog& before, const Catalog& after, const Erasure& erasure, const ErasureOutcome& outcome,
                  catalog::Visibility& visibility) {
  return Reporter(before, after, erasure, outcome, visibility).Run();
}

}  // namespace varve::coordinator
