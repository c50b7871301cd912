#include "coordinator/transaction/try_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <span>

#include "base/hash.h"

namespace varve::coordinator {
namespace {

// Every replica keeps the record for a week.
constexpr size_t kMostWrites = 100'000;
constexpr size_t kMostQueries = 32;
constexpr size_t kMostFailures = 10'000;

std::string_view BytesOf(std::span<const uint64_t> milestones) {
  return {reinterpret_cast<const char*>(milestones.data()), milestones.size_bytes()};
}

}  // namespace

uint64_t TryRecord::Undone(uint64_t milestone) { return HashBytes(fmt::format("undone {}", milestone)); }

bool TryRecord::IsAmong(std::string_view later_milestones, Place place) {
  if (place.writes <= kFirstWrites) return false;
  const size_t offset = (place.writes - kFirstWrites - 1) * sizeof(uint64_t);
  return offset < later_milestones.size() &&
         later_milestones.substr(offset).starts_with(BytesOf({&place.milestone, 1}));
}

void TryRecord::NoteWrite(Place after) {
  if (after.writes > kMostWrites) return;
  after_writes_.resize(after.writes);
  after_writes_.back() = after.milestone;
}

void TryRecord::NoteQuery(Place place) {
  if (at_queries_.size() < kMostQueries && !std::ranges::contains(at_queries_, place.milestone, &Place::milestone))
    at_queries_.push_back(place);
}

void TryRecord::RollBackTo(size_t writes) {
  after_writes_.resize(std::min(writes, after_writes_.size()));
  for (Place& place : at_queries_) {
    if (place.writes > writes) place = {0, Undone(place.milestone)};
  }
}

// The same write may fail in one place and then be sent there again.
uint64_t TryRecord::KeyOfFailure(uint64_t attempt) const {
  return HashBytes(fmt::format("{} after {} failures", attempt, failures_.size()));
}

void TryRecord::NoteFailure(uint64_t attempt, std::string_view code) {
  if (failures_.size() == kMostFailures) return;
  catalog::pb::RequestTrace::Failure failure;
  failure.set_statement(KeyOfFailure(attempt));
  failure.set_sqlstate(code);
  failures_.push_back(std::move(failure));
}

std::optional<std::string> TryRecord::RepeatFailure(uint64_t attempt, const catalog::pb::RequestTrace& first) {
  const auto next = static_cast<int>(failures_.size());
  if (next >= first.failures_size() || first.failures(next).statement() != KeyOfFailure(attempt)) return std::nullopt;
  return failures_.emplace_back(first.failures(next)).sqlstate();
}

std::optional<std::string> TryRecord::FailureUnlike(const catalog::pb::RequestTrace& first) const {
  const auto key = &catalog::pb::RequestTrace::Failure::statement;
  const auto own = std::ranges::mismatch(failures_, first.failures(), {}, key, key).in1;
  return own == failures_.end() ? std::nullopt : std::optional<std::string>(own->sqlstate());
}

void TryRecord::StoreIn(catalog::pb::RequestTrace& trace, uint64_t last) const {
  std::set<uint64_t> milestones;
  for (const uint64_t milestone : after_writes_ | std::views::take(kFirstWrites)) milestones.insert(milestone);
  for (const Place& place : at_queries_) milestones.insert(place.milestone);
  milestones.erase(last);
  trace.mutable_milestones()->Assign(milestones.begin(), milestones.end());
  trace.mutable_failures()->Assign(failures_.begin(), failures_.end());
}

std::string TryRecord::LaterMilestones() const {
  return std::string(BytesOf(std::span(after_writes_).subspan(std::min(kFirstWrites, after_writes_.size()))));
}

}  // namespace varve::coordinator
