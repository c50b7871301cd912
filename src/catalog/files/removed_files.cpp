#include "catalog/files/removed_files.h"

namespace varve::catalog {
namespace {

using Steps = google::protobuf::RepeatedField<uint64_t>;

void Save(IdList list, Steps& steps) {
  const IdSet set(std::move(list));
  uint64_t position = 0;
  for (const IdRun run : set.runs()) {
    steps.Add(run.begin - position);
    steps.Add(run.end - run.begin);
    position = run.end;
  }
}

IdList Load(const Steps& steps) {
  IdList list;
  IdRun run;
  for (int i = 0; i + 1 < steps.size(); i += 2) {
    run.begin = run.end + steps[i];
    run.end = run.begin + steps[i + 1];
    list.Add(run);
  }
  return list;
}

void AddVersion(IdList& versions, Version version) {
  if (versions.empty() || versions.runs().back().end != version + 1) versions.Add(version);
}

}  // namespace

void NameRemovedFiles(pb::Operation::Rewrite& rewrite, std::span<const LiveFile> files) {
  IdList ids;
  IdList added;
  for (const LiveFile& live : files) {
    ids.Add(live.file.id());
    AddVersion(added, live.added_version);
  }
  Save(std::move(ids), *rewrite.mutable_removed_ids());
  Save(std::move(added), *rewrite.mutable_removed_added_versions());
}

FileSelection RemovedFilesOf(const pb::Operation::Rewrite& rewrite) {
  IdList ids = Load(rewrite.removed_ids());
  IdList added = Load(rewrite.removed_added_versions());
  for (const auto& file : rewrite.removed()) {
    ids.Add(file.id());
    AddVersion(added, file.added_version());
  }
  return {IdSet(std::move(ids)), IdSet(std::move(added))};
}

}  // namespace varve::catalog
