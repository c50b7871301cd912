#include "catalog/tables/old_view_sources.h"

#include <algorithm>

#include "catalog/tables/tables.h"

namespace varve::catalog {
namespace {

bool Covers(const pb::SavedOldViewSources::Span& span, Version at) { return span.from() <= at && at < span.to(); }

bool IsView(const TableHistory& history) {
  const Version last = history.dropped() - 1;
  const auto kept = history.Definitions(std::min(history.oldest_kept(), last), last);
  return !kept.empty() && kept.front().definition->kind == pb::VIEW;
}

}  // namespace

OldViewSources::OldViewSources(const Tables& at_upgrade, Version last_old_version)
    : last_old_version_(last_old_version) {
  std::set<Version> wanted = {kNever - 1};
  for (const auto& [id, history] : at_upgrade.all()) {
    if (IsView(history)) wanted.insert(views_[id] = history.created());
  }
  if (views_.empty()) return;
  for (const Tables::Naming& naming : at_upgrade.Namings()) {
    if (naming.name.second.empty() || IsTemporary(naming.name.first)) continue;
    const auto add = [&](Version from, Version to) -> Span& {
      Span& span = spans_.emplace(naming.name.second, Span())->second;
      span.set_schema(naming.name.first);
      span.set_name(naming.name.second);
      span.set_from(from);
      span.set_to(to);
      return span;
    };
    add(naming.from, naming.to);
    const TableHistory* history = at_upgrade.Find(naming.table);
    if (!history) continue;
    Version until = naming.to;
    const std::vector<DatedDefinition> kept = history->Definitions(naming.from, naming.to - 1);
    for (const auto& [definition, last] : kept | std::views::reverse) {
      const Version from = std::max(naming.from, definition->columns_changed);
      const Version to = std::min(last + 1, std::exchange(until, from));
      if (*wanted.lower_bound(from) >= to) continue;
      Span& span = add(from, to);
      for (const pb::Column& column : definition->columns) {
        pb::Column& noted = *span.add_columns();
        noted.set_name(column.name());
        noted.set_type(column.type());
      }
    }
  }
}

OldViewSources::OldViewSources(const pb::SavedOldViewSources& saved) : last_old_version_(saved.last_old_version()) {
  for (const auto& view : saved.views()) views_[view.id()] = view.created();
  for (const Span& span : saved.spans()) spans_.emplace(span.name(), span);
}

void OldViewSources::Save(pb::SavedOldViewSources& saved) const {
  saved.set_last_old_version(last_old_version_);
  for (const auto& [id, created] : views_) {
    auto& view = *saved.add_views();
    view.set_id(id);
    view.set_created(created);
  }
  for (const Span& span : spans_ | std::views::values) *saved.add_spans() = span;
}

bool OldViewSources::IsObsolete(const Tables& tables) const {
  return !views_.empty() && std::ranges::none_of(views_, [&](const auto& view) { return tables.Find(view.first); });
}

std::optional<Version> OldViewSources::CreationOf(TableId view) const {
  const auto found = views_.find(view);
  return found == views_.end() ? std::nullopt : std::optional(found->second);
}

std::set<std::string> OldViewSources::SchemasWith(const std::string& name, Version at) const {
  std::set<std::string> schemas;
  for (auto [span, end] = spans_.equal_range(Lowercase(name)); span != end; ++span) {
    if (Covers(span->second, at)) schemas.insert(span->second.schema());
  }
  return schemas;
}

std::vector<pb::Column> OldViewSources::ColumnsOf(const TableName& table, Version created, Version at) const {
  const NameKey key = KeyOf(table);
  const auto columns_at = [&](Version version) -> std::vector<pb::Column> {
    for (auto [entry, end] = spans_.equal_range(key.second); entry != end; ++entry) {
      const Span& span = entry->second;
      if (span.schema() != key.first || !Covers(span, version) || span.columns().empty()) continue;
      return {span.columns().begin(), span.columns().end()};
    }
    return {};
  };
  std::vector<pb::Column> last = columns_at(kNever - 1);
  std::vector<pb::Column> first = columns_at(created);
  if (PrecedesUpgrade(at)) return first;
  if (first.empty()) return last;
  for (pb::Column& column : first) {
    const auto same = std::ranges::find(last, column.name(), &pb::Column::name);
    if (same != last.end()) column = *same;
  }
  return first;
}

}  // namespace varve::catalog
