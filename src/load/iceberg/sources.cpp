#include "load/iceberg/sources.h"

#include <ranges>

#include "load/iceberg/deletes.h"

namespace varve::load::iceberg {
namespace {

void Project(const StoredFile& stored, const pb::Field& schema, SourceFile& source) {
  SourceLayout& layout = source.layout;
  const std::vector<std::string> stored_places = std::exchange(source.places, {});
  layout.stored_as = stored.type();
  layout.names.clear();
  layout.types.clear();
  layout.forms.clear();
  for (const pb::Field& field : schema.children()) {
    Projection column = stored.Column(field);
    layout.names.push_back(field.name());
    layout.types.push_back(std::move(column.type));
    layout.forms.push_back(std::move(column.form));
    layout.expressions.push_back(std::move(column.sql));
    source.places.push_back(
        stored.PositionOf(field).transform([&](size_t i) { return stored_places.at(i); }).value_or(""));
  }
}

}  // namespace

void Adapt(LoadSession& session, const Share& share, std::span<SourceFile> sources,
           const std::filesystem::path& scratch_dir) {
  const pb::Snapshot& table = share.snapshot;
  if (std::ssize(sources) != table.data_size()) throw Error(sqlstate::kInternal, "a share lacks some of its files");
  std::vector<DataFile> files;
  for (const auto& [source, entry] : std::views::zip(sources, table.data())) {
    ReadingFile(source, [&] {
      files.push_back({entry, source, StoredFile(session.context(), source.path, entry, table)});
      Project(files.back().stored, table.schema(), source);
    });
  }
  MarkDeadRows(session, share, files);
  for (size_t i = 0; i < files.size(); ++i) {
    if (files[i].dead.empty()) continue;
    sources[i].dead_rows = scratch_dir / fmt::format("dead-rows-{}", i);
    files[i].dead.Save(sources[i].dead_rows);
  }
}

}  // namespace varve::load::iceberg
