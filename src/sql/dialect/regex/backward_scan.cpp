#include "sql/dialect/regex/backward_scan.h"

#include <duckdb/common/stop_point.hpp>

#include <absl/strings/ascii.h>

#include <algorithm>
#include <memory>

#include "base/error.h"

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wunused-parameter"
#include "re2/prog.h"
#include "re2/regexp.h"
#pragma GCC diagnostic pop

namespace varve::sql::dialect {
namespace {

namespace re2 = duckdb_re2;

// Of those that hold at a place. In a backward program, RE2 calls a beginning an end and the other way round.
uint32_t AnchorsAt(std::string_view text, size_t place) {
  constexpr uint32_t kBeginnings = re2::kEmptyBeginLine | re2::kEmptyBeginText;
  constexpr uint32_t kEnds = re2::kEmptyEndLine | re2::kEmptyEndText;
  static_assert(kEnds == kBeginnings << 1);
  const uint32_t forward = re2::Prog::EmptyFlags({text.data(), text.size()}, text.data() + place);
  return (forward & ~(kBeginnings | kEnds)) | (forward & kBeginnings) << 1 | (forward & kEnds) >> 1;
}

}  // namespace

BackwardPattern::BackwardPattern(const re2::RE2& pattern) {
  const std::unique_ptr<re2::Prog> program(pattern.Regexp()->CompileToReverseProg(pattern.options().max_mem()));
  if (!program) throw Error(sqlstate::kTooComplex, "the regular expression is too complex");
  // Each list of instructions becomes a state.
  std::vector<uint32_t> state_of{kMatched + 1};
  for (int id = 0; id < program->size(); ++id) state_of.push_back(state_of.back() + program->inst(id)->last());
  states_.resize(state_of.back());
  // RE2 keeps the anchors at the pattern's two ends out of its instructions.
  const uint32_t at_start = program->anchor_start() ? re2::kEmptyBeginText : 0;
  const uint32_t at_match = program->anchor_end() ? re2::kEmptyEndText : 0;
  states_[kStart].jumps.push_back({at_start, state_of[program->start()]});
  for (int id = 0; id < program->size(); ++id) {
    re2::Prog::Inst& instruction = *program->inst(id);
    State& state = states_[state_of[id]];
    const uint32_t to = state_of[instruction.out()];
    switch (instruction.opcode()) {
      case re2::kInstByteRange: {
        const int least = instruction.lo();
        const int most = instruction.hi();
        if (absl::ascii_isascii(least)) state.ascii_steps.emplace_back(least, most, to);
        if (!absl::ascii_isascii(most)) state.other_steps.emplace_back(least, most, to);
        if (instruction.foldcase() != 0 && least <= 'z' && most >= 'a') {
          state.ascii_steps.emplace_back(absl::ascii_toupper(std::max<int>(least, 'a')),
                                         absl::ascii_toupper(std::min<int>(most, 'z')), to);
        }
        break;
      }
      case re2::kInstEmptyWidth:
        state.jumps.emplace_back(instruction.empty(), to);
        break;
      case re2::kInstCapture:
      case re2::kInstNop:
        state.jumps.push_back({.to = to});
        break;
      case re2::kInstMatch:
        state.jumps.push_back({at_match, kMatched});
        break;
      default:  // In a list, the others are hints or dead ends.
        break;
    }
  }
}

std::optional<size_t> BackwardScan::EndOfMatch() const {
  const auto* matched = std::ranges::find(candidates_, BackwardPattern::kMatched, &Candidate::state);
  return matched == candidates_.end() ? std::nullopt : std::optional(matched->end);
}

void BackwardScan::AllowEndHere() {
  const size_t longer = candidates_.size();
  if (prefers_shortest_) ++round_;  // The longer ones must not keep it out of their states.
  Enter({BackwardPattern::kStart, place_});
  if (prefers_shortest_) std::ranges::rotate(candidates_, candidates_.begin() + longer);
}

void BackwardScan::StepBack() {
  duckdb::StopPoint();
  const auto byte = static_cast<uint8_t>(text_[--place_]);
  ++round_;
  const size_t earlier = candidates_.size();
  for (size_t i = 0; i < earlier; ++i) {
    const BackwardPattern::State& state = pattern_.states_[candidates_[i].state];
    for (const auto& step : absl::ascii_isascii(byte) ? state.ascii_steps : state.other_steps) {
      if (step.least <= byte && byte <= step.most) Enter({step.to, candidates_[i].end});
    }
  }
  candidates_.erase(candidates_.begin(), candidates_.begin() + earlier);
}

// Adds it and all that it reaches without a byte, as far as this round has none in their states.
void BackwardScan::Enter(Candidate candidate) {
  const auto add = [&](uint32_t state) {
    if (std::exchange(entered_in_[state], round_) != round_) candidates_.push_back({state, candidate.end});
  };
  size_t next = candidates_.size();
  for (add(candidate.state); next < candidates_.size(); ++next) {
    for (const auto& [anchors, to] : pattern_.states_[candidates_[next].state].jumps) {
      if (anchors == 0 || (anchors & ~AnchorsAt(text_, place_)) == 0) add(to);
    }
  }
}

}  // namespace varve::sql::dialect
