#include "coordinator/session/request_trace.h"

#include <algorithm>
#include <ranges>

#include "coordinator/session/error_kinds.h"
#include "pgtypes/oids.h"

namespace varve::coordinator {
namespace {

constexpr size_t kMaxFailures = 2000;
constexpr size_t kMaxFigures = 2000;
constexpr size_t kMaxTurns = 20'000;
constexpr size_t kMaxTypeBytes = 128 << 10;
constexpr size_t kMaxAnswerBytes = 32 << 10;

template <typename Entry>
const Entry* MostExact(const google::protobuf::RepeatedPtrField<Entry>& entries, const RequestTrace::Keys& keys) {
  for (const uint64_t key : keys | std::views::reverse) {
    const auto found = std::ranges::find(entries, key, &Entry::statement);
    if (found != entries.end()) return &*found;
  }
  return nullptr;
}

}  // namespace

RequestTrace::Keys RequestTrace::OfThisTurn(Keys keys) const {
  for (uint64_t& key : keys) {
    if (const auto turns = turns_.find(key); turns != turns_.end()) key += turns->second;
  }
  return keys;
}

void RequestTrace::EndTurn(const Keys& keys) {
  for (const uint64_t key : keys) {
    if (turns_.size() < kMaxTurns || turns_.contains(key)) ++turns_[key];
  }
}

void RequestTrace::NoteFailure(const Keys& keys, const Error& error) {
  const size_t most = FollowsFromTables(error) ? kMaxFailures / 2 : kMaxFailures;
  if (keys.empty() || failures_.size() >= most) return;
  Failure& failure = failures_[keys.back()] = {};
  failure.set_statement(keys.back());
  failure.set_sqlstate(error.code());
}

void RequestTrace::NoteCutShort(uint64_t key, const Error& error, uint64_t rows) {
  if (IsFault(error)) NoteFault();
  if (FollowsFromTables(error)) return;  // It comes again by itself, after the same rows.
  NoteFailure({key}, error);
  if (const auto noted = failures_.find(key); noted != failures_.end()) noted->second.set_after_rows(rows);
}

void RequestTrace::NoteAnswer(uint64_t key, std::span<const pgtypes::Format> formats, uint64_t hash) {
  if (answer_bytes_ > kMaxAnswerBytes) return;
  Answer answer;
  answer.set_statement(key);
  answer.set_hash(hash);
  for (const auto& [column, format] : std::views::enumerate(formats)) {
    if (format == pgtypes::Format::kBinary) answer.add_binary_columns(column);
  }
  if (answers_.try_emplace(key, answer).second) answer_bytes_ += answer.ByteSizeLong();
}

void RequestTrace::NoteSuccess(const Keys& keys) {
  for (const uint64_t key : keys) failures_.erase(key);
}

void RequestTrace::NoteTypes(const Keys& keys, std::span<const pgtypes::Parameter> parameters) {
  const auto was_open = [](const pgtypes::Parameter& one) {
    return one.described != 0 || pgtypes::oid::IsOpen(one.type);
  };
  if (std::ranges::none_of(parameters, was_open)) return;
  const auto types = std::ranges::to<std::vector>(parameters | std::views::transform(&pgtypes::Parameter::described));
  const auto key =
      std::ranges::find_if(keys, [&](uint64_t one) { return !types_.contains(one) || types_.at(one) == types; });
  const size_t bytes = 2 * (sizeof(uint64_t) + types.size());
  if (key == keys.end() || type_bytes_ + bytes > kMaxTypeBytes) return;
  if (types_.try_emplace(*key, types).second) type_bytes_ += bytes;
}

void RequestTrace::NoteFigure(uint64_t key, uint64_t value) {
  if (figures_.size() < kMaxFigures || figures_.contains(key)) figures_[key] = value;
}

catalog::pb::RequestTrace RequestTrace::Saved(std::optional<Timestamp> began_at) const {
  catalog::pb::RequestTrace saved;
  if (began_at) saved.set_began_at_us(began_at->time_since_epoch().count());
  for (const auto& [key, value] : figures_) {
    auto& figure = *saved.add_figures();
    figure.set_statement(key);
    figure.set_value(value);
  }
  for (const auto& [key, failure] : failures_) *saved.add_failures() = failure;
  for (const auto& [key, answer] : answers_) *saved.add_answers() = answer;
  for (const auto& [key, oids] : types_) {
    auto& types = *saved.add_types();
    types.set_statement(key);
    types.mutable_oids()->Assign(oids.begin(), oids.end());
  }
  return saved;
}

const RequestTrace::Failure* RequestTrace::FailureIn(const catalog::pb::RequestTrace& saved, const Keys& keys) {
  return MostExact(saved.failures(), keys);
}

std::optional<RequestTrace::Answer> RequestTrace::AnswerIn(const catalog::pb::RequestTrace& saved, uint64_t key) {
  const Answer* answer = MostExact(saved.answers(), {key});
  return answer ? std::optional(*answer) : std::nullopt;
}

std::optional<std::vector<pgtypes::TypeOid>> RequestTrace::TypesIn(const catalog::pb::RequestTrace& saved,
                                                                   const Keys& keys) {
  const auto* types = MostExact(saved.types(), keys);
  return types ? std::optional(std::ranges::to<std::vector>(types->oids())) : std::nullopt;
}

std::optional<uint64_t> RequestTrace::FigureIn(const catalog::pb::RequestTrace& saved, uint64_t key) {
  const auto* figure = MostExact(saved.figures(), {key});
  return figure ? std::optional(figure->value()) : std::nullopt;
}

}  // namespace varve::coordinator
