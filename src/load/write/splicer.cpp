#include "load/write/splicer.h"

#include "base/thread_priority.h"

namespace varve::load {

Splicer::Splicer(LoadSession& session, WriteResources& resources, const WriteTarget& target,
                 const std::filesystem::path& scratch_dir)
    : encoder_(session.context(), target.table.columns, scratch_dir),
      files_(session.context(), resources, target, scratch_dir, session.cancel()),
      encodings_(resources.encoders, 2 * resources.encoder_threads, resources.encoder_bytes) {}

void Splicer::Append(SplicedRowGroup group) {
  const uint64_t bytes = group.bytes;
  encodings_.Submit(bytes, [this, group = std::move(group)] mutable {
    RunBehindQueries();
    return Encode(std::move(group));
  });
  while (encodings_.full() || encodings_.oldest_is_done()) files_.Append(encodings_.TakeOldest());
}

EncodedRowGroup Splicer::Encode(SplicedRowGroup group) const {
  std::vector<size_t> fresh;
  for (size_t i = 0; i < group.kept.size(); ++i) {
    if (!group.kept[i]) fresh.push_back(i);
  }
  std::vector<EncodedColumn> encoded = encoder_.EncodeColumns(fresh, std::move(group.fresh));
  EncodedRowGroup spliced{group.rows};
  for (auto next = encoded.begin(); std::optional<KeptChunk>& kept : group.kept) {
    EncodedColumn& column = spliced.columns.emplace_back();
    if (!kept) {
      column = std::move(*next++);
      continue;
    }
    column.leaves.emplace_back(std::move(kept->metadata), kept->bytes);
    column.owner = std::move(kept->owner);
    column.summary = std::move(kept->summary);
  }
  return spliced;
}

std::vector<catalog::pb::NewFile> Splicer::Finish() {
  while (!encodings_.empty()) files_.Append(encodings_.TakeOldest());
  return files_.Finish();
}

}  // namespace varve::load
