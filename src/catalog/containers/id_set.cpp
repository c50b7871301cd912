#include "catalog/containers/id_set.h"

#include <algorithm>
#include <utility>

namespace varve::catalog {

void IdList::Add(IdRun run) {
  if (run.begin >= run.end) return;
  size_ += run.end - run.begin;
  if (!runs_.empty() && runs_.back().end == run.begin) {
    runs_.back().end = run.end;
  } else {
    runs_.push_back(run);
  }
}

void IdList::AddAll(const IdList& other) {
  for (const IdRun run : other.runs_) Add(run);
}

void IdList::Sort() {
  if (std::ranges::is_sorted(runs_, {}, &IdRun::begin)) return;
  std::ranges::sort(runs_, {}, &IdRun::begin);
  AddAll(std::exchange(*this, {}));
}

IdSet::IdSet(IdList files) {
  files.Sort();
  for (const IdRun run : files.runs()) {
    files_.Add({empty() ? run.begin : std::max(run.begin, files_.runs().back().end), run.end});
  }
}

Match IdSet::Covers(IdRun run) const {
  const auto own = std::ranges::upper_bound(files_.runs(), run.begin, {}, &IdRun::end);
  if (own == files_.runs().end() || own->begin >= run.end) return Match::kNone;
  return own->begin <= run.begin && run.end <= own->end ? Match::kAll : Match::kSome;
}

Match IdSet::Covers(const IdList& files) const {
  const Match first = files.empty() ? Match::kNone : Covers(files.runs().front());
  return std::ranges::all_of(files.runs(), [&](IdRun run) { return Covers(run) == first; }) ? first : Match::kSome;
}

IdSet IdSet::Without(const IdSet& other) const {
  const std::vector<IdRun>& gaps = other.files_.runs();
  IdSet rest;
  for (IdRun run : files_.runs()) {
    auto gap = std::ranges::upper_bound(gaps, run.begin, {}, &IdRun::end);
    for (; gap != gaps.end() && gap->begin < run.end; ++gap) {
      rest.files_.Add({run.begin, gap->begin});
      run.begin = gap->end;
    }
    rest.files_.Add(run);
  }
  return rest;
}

}  // namespace varve::catalog
