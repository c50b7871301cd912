#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace duckdb_re2 {
class RE2;
}

// RE2 gives one match for each search. Reading a text once from its end gives the match that begins at every place.
namespace varve::sql::dialect {

// The automaton that RE2 compiles for reading a pattern's matches from their ends.
class BackwardPattern {
 public:
  // Throws 54001 if it is too large.
  explicit BackwardPattern(const duckdb_re2::RE2& pattern);

 private:
  friend class BackwardScan;

  struct Step {
    uint8_t least = 0;
    uint8_t most = 0;
    uint32_t to = 0;
  };
  // It reads no byte.
  struct Jump {
    uint32_t anchors = 0;  // RE2's flags for those that must hold.
    uint32_t to = 0;
  };
  struct State {
    std::vector<Step> ascii_steps;
    std::vector<Step> other_steps;  // A class such as \w has hundreds.
    std::vector<Jump> jumps;
  };

  static constexpr uint32_t kStart = 0;
  static constexpr uint32_t kMatched = 1;

  std::vector<State> states_;
};

// Follows all matches of a pattern that end where the caller has allowed. Two that reach one state have the same
// future, so only the preferred one is kept, and a byte costs at most the pattern's size.
class BackwardScan {
 public:
  // Anchors see all of the text. It and the pattern must outlive the scan.
  BackwardScan(const BackwardPattern& pattern, bool prefers_shortest, std::string_view text, size_t place)
      : pattern_(pattern),
        prefers_shortest_(prefers_shortest),
        text_(text),
        place_(place),
        entered_in_(pattern.states_.size()) {}

  size_t place() const { return place_; }
  // Of the preferred match that begins at this place. An empty match counts only once it has been allowed.
  std::optional<size_t> EndOfMatch() const;
  // The place must be between characters.
  void AllowEndHere();
  // The place must not be 0.
  void StepBack();

 private:
  struct Candidate {
    uint32_t state = 0;
    size_t end = 0;
  };
  using Candidates = absl::InlinedVector<Candidate, 16>;

  void Enter(Candidate candidate);

  const BackwardPattern& pattern_;
  const bool prefers_shortest_;
  const std::string_view text_;
  size_t place_;
  Candidates candidates_;  // The preferred ones come first.
  size_t round_ = 1;
  absl::InlinedVector<size_t, 32> entered_in_;  // For each state, the last round in which a candidate reached it.
};

}  // namespace varve::sql::dialect
