#include "catalog/files/file_fates.h"

namespace varve::catalog {

FileFates::FileFates(const pb::SavedFileFates& saved) {
  const auto load = [](const auto& ends, Runs& runs) {
    for (int i = 0; i + 1 < ends.size(); i += 2) runs.add(Run(ends[i], ends[i + 1]));
  };
  load(saved.settled(), settled_);
  load(saved.referenced(), referenced_);
  load(saved.condemned(), condemned_);
  for (int i = 0; i + 2 < saved.shared_size(); i += 3) {
    shared_.add({Run(saved.shared(i), saved.shared(i + 1)), saved.shared(i + 2)});
  }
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
  for (const auto& [run, count] : shared_) {
    for (const uint64_t number : {run.lower(), run.upper(), count}) saved.add_shared(number);
  }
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

std::vector<FileFates::Run> FileFates::RunsOf(IdList files) {
  files.Sort();
  std::vector<Run> runs;
  runs.reserve(files.runs().size());
  for (const IdRun run : files.runs()) runs.emplace_back(run.begin, run.end);
  return runs;
}

void FileFates::Refer(IdList files) {
  for (const Run& run : RunsOf(std::move(files))) {
    for (const Run& again : referenced_& run) shared_.add({again, 1});
    settled_.add(run);
    referenced_.add(run);
  }
}

void FileFates::GiveUp(FileId file) {
  if (IsSettled(file)) return;
  settled_.add(file);
  condemned_.add(file);
}

void FileFates::SettleAllOf(LeaseId lease) {
  settled_.add(Run(lease << kFileNumberBits, (lease + 1) << kFileNumberBits));
}

void FileFates::Release(IdList files) {
  for (const Run& run : RunsOf(std::move(files))) {
    Runs unused(run);
    for (const auto& [kept, count] : shared_& run) {
      unused.subtract(kept);
      shared_.subtract({kept, 1});
    }
    referenced_ -= unused;
    condemned_ += unused;
  }
}

void FileFates::Forget(FileId file) { condemned_.subtract(file); }

}  // namespace varve::catalog
