#include "catalog/file_fates.h"

#include <algorithm>
#include <ranges>

namespace varve::catalog {

FileFates::FileFates(const pb::SavedFileFates& saved) {
  const auto load = [](const auto& ends, Runs& runs) {
    for (int i = 0; i + 1 < ends.size(); i += 2) runs.add(Run(ends[i], ends[i + 1]));
  };
  load(saved.settled(), settled_);
  load(saved.referenced(), referenced_);
  load(saved.condemned(), condemned_);
}

void FileFates::Save(pb::SavedFileFates& saved) const {
  const auto save = [](const Runs& runs, auto& ends) {
    for (const Run& run : runs) {
      ends.Add(run.lower());
      ends.Add(run.upper());
    }
  };
  save(settled_, *saved.mutable_settled());
  save(referenced_, *saved.mutable_referenced());
  save(condemned_, *saved.mutable_condemned());
}

bool FileFates::IsSettled(FileId file) const { return boost::icl::contains(settled_, file); }

bool FileFates::IsReferenced(FileId file) const { return boost::icl::contains(referenced_, file); }

std::vector<FileId> FileFates::Condemned(size_t limit) const {
  std::vector<FileId> files;
  for (auto run = condemned_.begin(); run != condemned_.end() && files.size() < limit; ++run) {
    for (FileId file = run->lower(); file < run->upper() && files.size() < limit; ++file) files.push_back(file);
  }
  return files;
}

void FileFates::Commit(FileId file) {
  settled_.add(file);
  referenced_.add(file);
}

void FileFates::GiveUp(FileId file) {
  if (IsSettled(file)) return;
  settled_.add(file);
  condemned_.add(file);
}

void FileFates::SettleAllOf(LeaseId lease) {
  settled_.add(Run(lease << kFileNumberBits, (lease + 1) << kFileNumberBits));
}

void FileFates::Condemn(std::vector<FileId> files) {
  std::ranges::sort(files);
  for (const auto ids : files | std::views::chunk_by([](FileId a, FileId b) { return a + 1 == b; })) {
    const Run run(ids.front(), ids.back() + 1);
    referenced_.subtract(run);
    condemned_.add(run);
  }
}

void FileFates::Forget(FileId file) { condemned_.subtract(file); }

}  // namespace varve::catalog
