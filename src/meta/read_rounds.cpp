#include "meta/read_rounds.h"

#include "meta/majority.h"

namespace varve::meta {

void ReadRounds::Answered(size_t replica, uint64_t round, Slot head) {
  uint64_t& last = replicas_[replica].ahead[head];
  last = std::max(last, round);
}

uint64_t ReadRounds::Complete(Slot applied) {
  for (auto& [ahead, reached] : replicas_) {
    while (!ahead.empty() && ahead.begin()->first <= applied) {
      reached = std::max(reached, ahead.begin()->second);
      ahead.erase(ahead.begin());
    }
  }
  return ReachedByMajority(replicas_, &Answers::reached);
}

}  // namespace varve::meta
