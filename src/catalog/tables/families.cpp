#include "catalog/tables/families.h"

#include <algorithm>
#include <ranges>

#include "catalog/limits.h"
#include "catalog/tables/column_origins.h"
#include "catalog/tables/equal_policies.h"

namespace varve::catalog {
namespace {

using Saved = pb::SavedFamilies;
using SavedMarks = google::protobuf::RepeatedPtrField<Saved::Mark>;

void SaveMarks(const std::map<std::string, Version>& marks, SavedMarks& saved) {
  for (const auto& [name, version] : marks) {
    Saved::Mark& mark = *saved.Add();
    mark.set_name(name);
    mark.set_version(version);
  }
}

std::map<std::string, Version> LoadMarks(const SavedMarks& saved) {
  std::map<std::string, Version> marks;
  for (const Saved::Mark& mark : saved) marks[mark.name()] = mark.version();
  return marks;
}

bool HasExpired(const Families::Histories& tables, TableId id) {
  return !tables.contains(id) || tables.at(id).collected();
}

// It is 0 if the table has no heir, or either is forgotten.
TableId HeirOf(const Families::Histories& tables, TableId id) {
  return tables.contains(id) && tables.contains(tables.at(id).heir()) ? tables.at(id).heir() : 0;
}

// Earlier releases kept no definition of a table that they had collected.
bool MayBeProtected(const TableHistory& dropped) {
  return !dropped.remains() || dropped.remains()->definition->options.row_security().is_enabled();
}

// Of the `expired` members, this returns those that stay, and marks what the others had to say.
std::vector<TableId> KeepNewestThatCount(Families::Record& family, std::vector<TableId> expired,
                                         const Families::Histories& tables) {
  Version oldest_kept = kNever;
  for (const TableId id : family.members) {
    if (!HasExpired(tables, id)) oldest_kept = std::min(oldest_kept, tables.at(id).oldest_kept());
  }
  std::map<TableId, std::string> last_holders;  // Each has the schema of a name that it held last.
  for (auto& [key, name] : family.names) {
    while (HasExpired(tables, name.last_holder) && HeirOf(tables, name.last_holder) != 0)
      name.last_holder = HeirOf(tables, name.last_holder);
    last_holders[name.last_holder] = key.first;
  }
  std::erase_if(expired, [&](TableId id) {
    return !tables.contains(id) || HeirOf(tables, id) != 0 ||
           !(MayBeProtected(tables.at(id)) || last_holders.contains(id));
  });
  std::ranges::stable_sort(expired, std::greater(), [&](TableId id) { return tables.at(id).dropped(); });
  std::vector<TableId> staying;
  const auto last_heir = [&](TableId id) {
    while (HeirOf(tables, id) != 0) id = HeirOf(tables, id);
    return id;
  };
  // A member binds the versions before its drop, so a later one with equal policies asks all that an earlier one does.
  const auto next_equal = [&](TableId id) {
    const auto& earlier = tables.at(id).remains();
    const auto equal = std::ranges::find_last_if(staying, [&](TableId later) {
      const auto& remains = tables.at(later).remains();
      return !last_holders.contains(id) && tables.at(later).dropped() >= tables.at(id).dropped() && remains &&
             earlier && HaveEqualPolicies(*remains, *earlier, last_heir);
    });
    return equal.empty() ? TableId{0} : equal.front();
  };
  std::vector<TableId> repeats;
  for (const TableId id : expired) {
    const TableHistory& table = tables.at(id);
    const bool counts = table.dropped() > oldest_kept;
    if (counts && next_equal(id) != 0) {
      repeats.push_back(id);
    } else if (counts && staying.size() < kMaxExpiredMembers) {
      staying.push_back(id);
    } else if (MayBeProtected(table)) {
      family.marks.Add({.closed_before = table.dropped()});
    } else {
      const std::string schema = table.dropped_as() ? KeyOf(*table.dropped_as()).first : last_holders.at(id);
      family.marks.Add({.forgotten_holders = {{schema, table.dropped()}}});
    }
  }
  // A stand-in binds even its own ADMIN, so there is none while the family has room for the repeat itself.
  for (const TableId id : repeats) {
    if (staying.size() < kMaxExpiredMembers) {
      staying.push_back(id);
    } else {
      family.stand_ins.insert(next_equal(id));
    }
  }
  return staying;
}

}  // namespace

Families::Families(const Saved& saved) {
  for (const Saved::Family& in : saved.families()) {
    Record& family = records_[in.id()];
    family.members.insert_range(in.members());
    family.stand_ins.insert_range(in.stand_ins());
    for (const TableId member : in.members()) of_tables_[member] = in.id();
    for (const Saved::Name& name : in.names()) {
      family.names[{name.schema(), name.name()}] = {name.last_holder(), name.taken(), name.left()};
      of_names_[{name.schema(), name.name()}] = in.id();
    }
    family.marks = {in.closed_before(), LoadMarks(in.forgotten_holders()), LoadMarks(in.column_renames())};
  }
}

void Families::Save(Saved& saved) const {
  for (const auto& [id, family] : records_) {
    Saved::Family& out = *saved.add_families();
    out.set_id(id);
    out.mutable_members()->Add(family.members.begin(), family.members.end());
    out.mutable_stand_ins()->Add(family.stand_ins.begin(), family.stand_ins.end());
    for (const auto& [key, name] : family.names) {
      Saved::Name& named = *out.add_names();
      named.set_schema(key.first);
      named.set_name(key.second);
      named.set_last_holder(name.last_holder);
      named.set_taken(name.taken);
      named.set_left(name.left);
    }
    out.set_closed_before(family.marks.closed_before);
    SaveMarks(family.marks.forgotten_holders, *out.mutable_forgotten_holders());
    SaveMarks(family.marks.column_renames, *out.mutable_column_renames());
  }
}

FamilyId Families::Of(TableId table) const { return of_tables_.contains(table) ? of_tables_.at(table) : 0; }

FamilyId Families::Of(const NameKey& name) const { return of_names_.contains(name) ? of_names_.at(name) : 0; }

const Families::Record* Families::Find(FamilyId family) const {
  return records_.contains(family) ? &records_.at(family) : nullptr;
}

std::vector<Families::Merge> Families::Join(TableId table, const NameKey& name, Version version, TableId predecessor) {
  std::vector<Merge> merges;
  FamilyId id = Unite(Of(table), Of(name), merges);
  id = Unite(id, Of(predecessor), merges);
  if (id == 0) id = table;
  of_tables_[table] = of_names_[name] = id;
  Record& family = records_[id];
  family.members.insert(table);
  family.names[name].last_holder = table;
  family.names[name].taken = version;
  return merges;
}

// The family with fewer names is absorbed, so nothing moves more than a logarithmic number of times. Members cannot
// decide it, since replicas may disagree on the expired ones.
FamilyId Families::Unite(FamilyId a, FamilyId b, std::vector<Merge>& merges) {
  if (a == 0 || b == 0 || a == b) return std::max(a, b);
  const bool keeps_a = std::pair(records_.at(a).names.size(), b) > std::pair(records_.at(b).names.size(), a);
  const Merge merge = merges.emplace_back(keeps_a ? b : a, keeps_a ? a : b);
  Record absorbed = std::move(records_.extract(merge.absorbed).mapped());
  for (const TableId member : absorbed.members) of_tables_[member] = merge.into;
  for (const NameKey& name : absorbed.names | std::views::keys) of_names_[name] = merge.into;
  Record& family = records_.at(merge.into);
  family.members.merge(absorbed.members);
  family.names.merge(absorbed.names);
  family.stand_ins.merge(absorbed.stand_ins);
  family.marks.Add(absorbed.marks);
  return merge.into;
}

void Families::Leave(const NameKey& name, Version version) { records_.at(Of(name)).names.at(name).left = version; }

FamilyMarks& Families::MarksOf(TableId table) { return records_.at(Of(table)).marks; }

std::set<TableId> Families::Collect(const Histories& tables, const std::set<TableId>& needed) {
  const auto may_go = [&](TableId id) { return HasExpired(tables, id) && !needed.contains(id); };
  std::set<TableId> staying;
  for (Record& family : records_ | std::views::values) {
    const std::vector<TableId> expired(std::from_range, family.members | std::views::filter(may_go));
    if (expired.empty()) continue;
    staying.insert_range(KeepNewestThatCount(family, expired, tables));
    for (const TableId id : expired) {
      if (staying.contains(id)) continue;
      family.members.erase(id);
      family.stand_ins.erase(id);
      of_tables_.erase(id);
    }
  }
  std::erase_if(records_, [](const auto& entry) { return entry.second.members.empty() && entry.second.names.empty(); });
  return staying;
}

void Families::ForgetNames(const std::function<bool(const NameKey&)>& known, const Histories& tables, Version now) {
  std::vector<NameKey> unneeded;
  std::vector<std::pair<Version, NameKey>> needed;
  for (const Record& family : records_ | std::views::values) {
    // IDs rise with time, so this is the oldest table that has a kept version.
    const auto oldest = std::ranges::find_if(family.members, [&](TableId id) { return !HasExpired(tables, id); });
    for (const auto& [key, name] : family.names) {
      if (known(key)) continue;
      if (oldest != family.members.end() && tables.at(*oldest).created() <= name.left) {
        needed.emplace_back(name.left, key);
      } else {
        unneeded.push_back(key);
      }
    }
  }
  std::ranges::sort(needed, std::greater());
  for (const NameKey& name : needed | std::views::drop(kMaxForgottenNames) | std::views::values) {
    records_.at(Of(name)).marks.Add({.closed_before = now});
    ForgetName(name);
  }
  for (const NameKey& name : unneeded) ForgetName(name);
}

void Families::ForgetName(const NameKey& name) {
  const FamilyId id = of_names_.extract(name).mapped();
  Record& family = records_.at(id);
  family.names.erase(name);
  if (family.names.empty() && family.members.empty()) records_.erase(id);
}

void NoteColumnRenames(FamilyMarks& marks, const TableDefinition& before, const TableDefinition& after,
                       Version version) {
  const auto earlier = ColumnsByOrigin(before);
  for (const auto& [origin, column] : ColumnsByOrigin(after)) {
    if (!earlier.contains(origin)) continue;
    const std::string was = Lowercase(earlier.at(origin)->name());
    const std::string is = Lowercase(column->name());
    if (was == is) continue;
    marks.NoteColumnRename(was, version);
    marks.NoteColumnRename(is, version);
  }
}

}  // namespace varve::catalog
