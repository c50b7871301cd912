#include "sql/dialect/regex/compiled_regex.h"

#include <duckdb/common/stop_point.hpp>

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <ranges>

#include "base/error.h"
#include "re2/re2.h"
#include "sql/dialect/regex/backward_scan.h"

namespace varve::sql::dialect {
namespace {

using duckdb_re2::RE2;
using duckdb_re2::StringPiece;

constexpr size_t kUnbounded = SIZE_MAX;
// Each part is compiled anew in all that enclose it, so their cost can grow with the square of their number.
constexpr size_t kMostParts = 200;

enum class Preference : uint8_t { kNone, kLongest, kShortest };

}  // namespace

struct CompiledRegex::Part {
  enum class Kind : uint8_t { kAtom, kSequence, kChoice, kGroup, kRepetition };

  // The first part that has a preference gives it to the whole.
  void Include(const Part& other) {
    if (preference == Preference::kNone) preference = other.preference;
    is_mixed |= other.is_mixed || (other.preference != Preference::kNone && other.preference != preference);
    has_groups |= other.has_groups;
  }

  Kind kind = Kind::kAtom;
  std::string pattern = {};
  Preference preference = Preference::kNone;
  bool is_mixed = false;  // It has parts of both preferences.
  bool has_groups = false;
  size_t number = 0;  // Of a group, or the most times that a repetition allows.
  std::vector<Part> parts = {};

  std::shared_ptr<const RE2> compiled = {};
  std::shared_ptr<const BackwardPattern> backward = {};  // Only in a sequence or repetition that must be divided.
};

namespace {

using Part = CompiledRegex::Part;
using Kind = Part::Kind;

bool IsQuantifier(std::string_view token) {
  return std::string_view("*+?").contains(token[0]) || (token[0] == '{' && token.size() > 1);
}

struct Quantifier {
  explicit Quantifier(std::string_view token) {
    const bool is_lazy = token.size() > 1 && token.ends_with('?');
    if (token[0] == '{') {
      const char* end = token.data() + token.size();
      const char* after_least = std::from_chars(&token[1], end, least).ptr;
      if (*after_least == '}') {
        most = least;
        return;  // A fixed count has no preference of its own.
      }
      std::from_chars(after_least + 1, end, most);
    }
    if (token[0] == '+') least = 1;
    if (token[0] == '?') most = 1;
    preference = is_lazy ? Preference::kShortest : Preference::kLongest;
  }

  size_t least = 0;
  size_t most = kUnbounded;
  Preference preference = Preference::kNone;
};

// Divides a valid pattern into the parts that PostgreSQL would.
class Parser {
 public:
  explicit Parser(std::span<const std::string> tokens) : rest_(tokens) {}

  Part TakeChoice() {
    Part choice{.kind = Kind::kChoice, .preference = Preference::kLongest};
    do {
      const Part& branch = choice.parts.emplace_back(TakeSequence());
      choice.Include(branch);
      choice.pattern += (choice.parts.size() > 1 ? "|" : "") + branch.pattern;
    } while (Accept("|"));
    return choice.parts.size() > 1 ? std::move(choice) : std::move(choice.parts[0]);
  }

 private:
  const std::string& Take() { return std::exchange(rest_, rest_.subspan(1))[0]; }
  bool At(std::string_view token) const { return !rest_.empty() && rest_[0] == token; }
  bool Accept(std::string_view token) { return At(token) && !Take().empty(); }

  // Neighbours without groups count as one part, as long as their preferences agree.
  Part TakeSequence() {
    Part sequence{.kind = Kind::kSequence};
    while (!rest_.empty() && !At("|") && !At(")")) {
      Part next = TakeAtom();
      while (!rest_.empty() && IsQuantifier(rest_[0])) next = Repeated(std::move(next), Take());
      sequence.Include(next);
      sequence.pattern += next.pattern;
      Part joined;
      if (!sequence.parts.empty()) joined.Include(sequence.parts.back());
      joined.Include(next);
      if (sequence.parts.empty() || joined.has_groups || joined.is_mixed) {
        sequence.parts.push_back(std::move(next));
      } else {
        joined.pattern = std::move(sequence.parts.back().pattern) + next.pattern;
        sequence.parts.back() = std::move(joined);
      }
    }
    return sequence;
  }

  Part TakeAtom() {
    const std::string& token = Take();
    if (!token.starts_with('(')) return {.pattern = token};
    if (++parentheses_ > kMostParts) throw Error(sqlstate::kTooComplex, "the regular expression is too complex");
    const size_t number = token == "(" ? ++groups_ : 0;
    Part inner = TakeChoice();
    Accept(")");
    inner.pattern = "(?:" + inner.pattern + ")";
    if (number == 0) return inner;
    Part group{.kind = Kind::kGroup, .pattern = inner.pattern, .has_groups = true, .number = number};
    group.Include(group.parts.emplace_back(std::move(inner)));
    return group;
  }

  static Part Repeated(Part atom, const std::string& token) {
    const Quantifier times(token);
    if (times.most == 0) return {.pattern = "(?:)"};
    Part all{.kind = Kind::kRepetition, .pattern = atom.pattern + token, .preference = times.preference};
    all.number = times.most;
    all.Include(atom);
    // Only the last time counts for groups, so x+ is taken for x*x.
    if (times.least > 0) {
      all.kind = Kind::kSequence;
      const std::string most = times.most == kUnbounded ? "" : std::to_string(times.most - 1);
      all.parts.push_back(
          {.pattern = fmt::format("{}{{{},{}}}", atom.pattern, times.least - 1, most), .preference = all.preference});
    }
    all.parts.push_back(std::move(atom));
    return all;
  }

  std::span<const std::string> rest_;
  size_t groups_ = 0;
  size_t parentheses_ = 0;
};

std::shared_ptr<const RE2> Compile(const std::string& pattern, bool prefers_longest = true) {
  duckdb::StopPoint();
  RE2::Options options(RE2::Quiet);
  options.set_dot_nl(true);
  options.set_longest_match(prefers_longest);
  auto compiled = std::make_shared<const RE2>(pattern, options);
  if (!compiled->ok()) throw Error("2201B", "invalid regular expression: {}", compiled->error());
  return compiled;
}

void CompileParts(Part& whole, const std::string& flags) {
  if (!whole.has_groups) return;
  if (whole.parts.size() > kMostParts) throw Error(sqlstate::kTooComplex, "the regular expression is too complex");
  const bool is_divided = whole.kind == Kind::kRepetition ? whole.number > 1 : whole.parts.size() > 1;
  for (Part& part : whole.parts) {
    if (whole.kind == Kind::kRepetition || is_divided) part.compiled = Compile(flags + part.pattern);
    if (whole.kind != Kind::kChoice && is_divided) part.backward = std::make_shared<BackwardPattern>(*part.compiled);
    CompileParts(part, flags);
  }
}

// A stretch of a text. Anchors still see the text around it.
struct Stretch {
  Stretch Until(size_t place) const { return {text, begin, place}; }
  Stretch From(size_t place) const { return {text, place, end}; }

  bool Is(const RE2& pattern) const {
    duckdb::StopPoint();
    return pattern.Match(text, begin, end, RE2::ANCHOR_BOTH, nullptr, 0);
  }

  std::optional<size_t> EndOfLongest(const RE2& pattern) const {
    StringPiece found;
    if (!pattern.Match(text, begin, end, RE2::ANCHOR_START, &found, 1)) return std::nullopt;
    return begin + found.size();
  }

  // It must match. Whether a match ends by some place only changes once as that place moves on.
  size_t EndOfShortest(const RE2& pattern) const {
    const auto is_too_early = [&](size_t place) { return !Until(place).EndOfLongest(pattern); };
    return *std::ranges::partition_point(std::views::iota(begin, end + 1), is_too_early);
  }

  // Calls `visit` with a scan for `part` at each place, from the end to the beginning.
  void ScanFor(const Part& part, const auto& visit) const {
    BackwardScan scan(*part.backward, part.preference == Preference::kShortest, {text.data(), text.size()}, end);
    for (visit(scan); scan.place() > begin; visit(scan)) scan.StepBack();
  }

  size_t size() const { return end - begin; }

  StringPiece text;
  size_t begin = 0;
  size_t end = 0;
};

// Says something of each place of a stretch, by its distance from the end.
using Places = std::vector<bool>;

struct Matches {
  Places starts;
  size_t end_of_first = 0;  // Of the preferred one at the first of those.
};

// Those in the stretch that have one of these ends.
Matches MatchesOf(const Part& part, Stretch stretch, const Places& ends) {
  Matches found{.starts = Places(stretch.size() + 1), .end_of_first = stretch.end};
  stretch.ScanFor(part, [&](BackwardScan& scan) {
    const size_t distance = stretch.end - scan.place();
    if (ends[distance]) scan.AllowEndHere();
    if (const auto end = scan.EndOfMatch()) {
      found.starts[distance] = true;
      found.end_of_first = *end;
    }
  });
  return found;
}

// For each part of a sequence, where it may end so that those after it match the rest of the stretch.
std::vector<Places> PossibleEnds(const Part& sequence, Stretch stretch) {
  Places only_end(stretch.size() + 1);
  only_end[0] = true;
  std::vector<Places> ends{std::move(only_end)};
  for (const Part& part : sequence.parts | std::views::drop(1) | std::views::reverse)
    ends.push_back(MatchesOf(part, stretch, ends.back()).starts);
  std::ranges::reverse(ends);
  return ends;
}

// Where each part of a sequence ends.
using Division = absl::InlinedVector<size_t, 8>;

// Mostly each part can take all that it matches, which RE2 finds far faster than a scan. Empty if one cannot.
std::optional<Division> DivideGreedily(const Part& sequence, Stretch stretch) {
  Division ends;
  for (const Part& part : sequence.parts) {
    duckdb::StopPoint();
    const auto end = part.preference == Preference::kShortest ? std::nullopt : stretch.EndOfLongest(*part.compiled);
    if (!end) return std::nullopt;
    stretch = stretch.From(ends.emplace_back(*end));
  }
  return stretch.size() == 0 ? std::optional(std::move(ends)) : std::nullopt;
}

Division Divide(const Part& sequence, Stretch stretch) {
  if (auto greedy = DivideGreedily(sequence, stretch)) return *std::move(greedy);
  Division ends;
  for (const auto& [part, possible] : std::views::zip(sequence.parts, PossibleEnds(sequence, stretch))) {
    ends.push_back(&part == &sequence.parts.back() ? stretch.end : MatchesOf(part, stretch, possible).end_of_first);
    stretch = stretch.From(ends.back());
  }
  return ends;
}

// What the last time of a repetition matches. Empty if it matches no time at all.
std::optional<Stretch> LastTime(const Part& repetition, Stretch stretch) {
  const Part& atom = repetition.parts[0];
  if (stretch.begin == stretch.end)
    return atom.preference != Preference::kShortest && stretch.Is(*atom.compiled) ? stretch : std::optional<Stretch>();
  if (repetition.number == 1) return stretch;
  // By distance from the end: how much one time takes there so that further times take the rest, or 0 if none can.
  std::vector<uint32_t> lengths(stretch.size() + 1);
  stretch.ScanFor(atom, [&](BackwardScan& scan) {
    const size_t length = scan.EndOfMatch().value_or(scan.place()) - scan.place();
    lengths[stretch.end - scan.place()] = length;
    if (length > 0 || scan.place() == stretch.end) scan.AllowEndHere();
  });
  for (size_t time = 1; time < repetition.number && lengths[stretch.size()] > 0; ++time) {
    const size_t length = lengths[stretch.size()];
    if (length == stretch.size()) return stretch;
    stretch.begin += length;
  }
  if (stretch.Is(*atom.compiled)) return stretch;
  throw Error(sqlstate::kNotSupported, "in a regular expression, this group under {{0,{}}} is not supported",
              repetition.number);
}

// `whole` matches the stretch exactly.
void FindGroups(const Part& whole, Stretch stretch, std::span<std::string_view> groups) {
  if (!whole.has_groups) return;
  if (whole.kind == Kind::kRepetition) {
    if (const auto last = LastTime(whole, stretch)) FindGroups(whole.parts[0], *last, groups);
    return;
  }
  if (whole.kind == Kind::kGroup) groups[whole.number] = {stretch.text.data() + stretch.begin, stretch.size()};
  if (whole.parts.size() == 1) return FindGroups(whole.parts[0], stretch, groups);
  if (whole.kind == Kind::kChoice) {
    for (const Part& branch : whole.parts) {
      if (stretch.Is(*branch.compiled)) return FindGroups(branch, stretch, groups);
    }
    return;
  }
  for (const auto& [part, end] : std::views::zip(whole.parts, Divide(whole, stretch))) {
    FindGroups(part, stretch.Until(end), groups);
    stretch = stretch.From(end);
  }
}

// Without alternatives, single characters that all take the most or all the least leave only one way to match.
bool MayMatchOtherwise(std::span<const std::string> tokens, bool has_groups) {
  const auto has = [&](Preference wanted) {
    return std::ranges::any_of(
        tokens, [&](const auto& token) { return IsQuantifier(token) && Quantifier(token).preference == wanted; });
  };
  const auto repeats_several = [](const auto& one, const auto& next) { return one == ")" && IsQuantifier(next); };
  const bool has_alternatives =
      std::ranges::contains(tokens, "|") || std::ranges::adjacent_find(tokens, repeats_several) != tokens.end();
  if (has(Preference::kShortest)) return has_alternatives || has(Preference::kLongest);
  return has_alternatives && has_groups;
}

}  // namespace

CompiledRegex::CompiledRegex(const Regex& regex) : whole_(std::make_unique<Part>()) {
  auto compiled = Compile(regex.pattern);
  // PostgreSQL refuses these, as in (?P<name>...), and so has no other answer.
  constexpr std::array kOnlyInRe2{"(?", "\\p", "\\P", "\\Q"};
  is_divided_here_ = std::ranges::find_first_of(regex.tokens, kOnlyInRe2) == regex.tokens.end() &&
                     MayMatchOtherwise(regex.tokens, compiled->NumberOfCapturingGroups() > 0);
  const auto is_lazy = [](const std::string& token) {
    return IsQuantifier(token) && Quantifier(token).preference == Preference::kShortest;
  };
  if (is_divided_here_) {
    *whole_ = Parser(regex.tokens).TakeChoice();
    CompileParts(*whole_, regex.flags);
  }
  if (is_divided_here_ ? whole_->preference == Preference::kShortest : std::ranges::any_of(regex.tokens, is_lazy)) {
    compiled = Compile(regex.pattern, /*prefers_longest=*/false);
  }
  whole_->compiled = std::move(compiled);
}

CompiledRegex::~CompiledRegex() = default;

size_t CompiledRegex::group_count() const { return whole_->compiled->NumberOfCapturingGroups(); }

bool CompiledRegex::Find(std::string_view text, size_t start, std::span<std::string_view> groups) const {
  const StringPiece all(text.data(), text.size());
  absl::InlinedVector<StringPiece, 8> found(is_divided_here_ ? 1 : groups.size());
  if (!whole_->compiled->Match(all, start, text.size(), RE2::UNANCHORED, found.data(), static_cast<int>(found.size())))
    return false;
  std::ranges::fill(groups, std::string_view());
  for (const auto [group, piece] : std::views::zip(groups, found)) group = {piece.data(), piece.size()};
  if (!is_divided_here_) return true;
  const auto begin = static_cast<size_t>(found[0].data() - text.data());
  Stretch match{all, begin, begin + found[0].size()};
  if (whole_->preference == Preference::kShortest) match.end = match.EndOfShortest(*whole_->compiled);
  groups[0] = text.substr(begin, match.end - begin);
  FindGroups(*whole_, match, groups);
  return true;
}

}  // namespace varve::sql::dialect
