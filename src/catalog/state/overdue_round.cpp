#include "catalog/state/overdue_round.h"

#include <algorithm>
#include <utility>

namespace varve::catalog {
namespace {

// Until then the log's own round is expected, which spares a healthy cluster the copy of the tables.
constexpr int kPeriodsUntilOverdue = 2;

}  // namespace

void OverdueRound::NoteElapsed(const State& state, uint64_t rounds, Duration elapsed) {
  if (rounds != state.timeline.rounds()) return;
  if (std::exchange(rounds_, rounds) != rounds) {
    elapsed_ = {};
    preview_.reset();
  }
  elapsed_ = std::max(elapsed_, elapsed);
}

const Tables& OverdueRound::ReadableTables(const State& state) {
  const Preview* preview = PreviewOf(state);
  return preview ? preview->tables : state.tables;
}

std::shared_ptr<const Tags> OverdueRound::TagsLeft(const State& state) {
  const Preview* preview = PreviewOf(state);
  return preview ? preview->tags : nullptr;
}

const OverdueRound::Preview* OverdueRound::PreviewOf(const State& state) {
  const Duration period(state.settings.round_period_us());
  if (rounds_ != state.timeline.rounds() || period <= 0s || elapsed_ < kPeriodsUntilOverdue * period) {
    return nullptr;
  }
  if (!preview_ || preview_->slot != state.slot || elapsed_ >= preview_->elapsed + period) {
    Timeline timeline = state.timeline;
    timeline.CountRound(elapsed_);
    const auto tags = std::make_shared<Tags>(*state.tags);
    tags->CountRound(timeline.clock(), state.slot, /*seen_slot=*/0);
    preview_.emplace(state.slot, elapsed_, state.tables, tags);
    preview_->tables.AdvanceHorizons(timeline, Duration(state.settings.default_retention_us()), state.slot);
  }
  return &*preview_;
}

}  // namespace varve::catalog
