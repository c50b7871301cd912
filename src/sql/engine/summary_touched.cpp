#include "sql/engine/summary_touched.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include "sql/summary/integer_text.h"
#include "sql/summary/regions.h"
#include "sql/summary/sign_grain.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql {
namespace {

using catalog::ColumnId;
using duckdb::LogicalType;

constexpr int64_t kMostDays = 10'000'000;
// A test of pairs must leave at most this share of what the two keys' own tests leave, and those at least so many
// pairs.
constexpr double kMostShareOfBox = 0.5;
constexpr double kSmallestBox = 64;
// This lets a row have each day of its week.
constexpr size_t kMostSievingPairsOfRow = 8;

// A key whose classes the step leaves as they are, and whose touched ones can be listed.
struct Axis {
  // Gives a list of the values that have these codes, to unnest.
  std::string ValuesText(const Integers& codes) const {
    return fmt::format("{}unnest('[{}]'::{}[])", is_date ? "DATE '1970-01-01' + " : "", fmt::join(codes, ","),
                       is_date ? "INTEGER" : "BIGINT");
  }

  std::string value;
  bool is_date = false;
  Integers classes;                                // Each touching row has one.
  absl::flat_hash_map<int64_t, Integers> members;  // These are the codes of each of those classes.
  size_t member_count = 0;
};

// The classes of two axes in which the touching rows lie.
struct Pairing {
  Pairing(const Axis& first, const Axis& second) : first(&first), second(&second) {
    for (const auto [one, other] : std::views::zip(first.classes, second.classes)) {
      if (classes.emplace(one, other).second) size += first.members.at(one).size() * second.members.at(other).size();
    }
  }

  double box() const { return static_cast<double>(first->member_count) * static_cast<double>(second->member_count); }
  double share() const { return static_cast<double>(size) / box(); }

  Integers PairsOfMembers() const {
    Integers pairs;
    for (const auto& [one, other] : classes) {
      for (const auto [a, b] : std::views::cartesian_product(first->members.at(one), second->members.at(other)))
        pairs.insert(pairs.end(), {a, b});
    }
    return pairs;
  }

  std::string Text() const {
    const Integers pairs = PairsOfMembers();
    const Integers firsts(std::from_range, pairs | std::views::stride(2));
    const Integers seconds(std::from_range, pairs | std::views::drop(1) | std::views::stride(2));
    return fmt::format("({}, {}) IN (SELECT {}, {})", first->value, second->value, first->ValuesText(firsts),
                       second->ValuesText(seconds));
  }

  const Axis* first;
  const Axis* second;
  absl::flat_hash_set<std::pair<int64_t, int64_t>> classes;
  size_t size = 0;  // So many pairs of members lie in them.
};

// Each test holds for all touching rows, and for all of a cell or none of it. Leaving one out only touches more cells.
class Tests {
 public:
  Tests(const SummaryTarget& target, const TouchingRows& touching, const std::deque<LookUpChange>& look_ups,
        TouchedFor purpose)
      : target_(target), touching_(touching), look_ups_(look_ups), purpose_(purpose) {}

  void AddOfKey(const SummaryKey& key) {
    const ColumnId column = key.column_id();
    const LogicalType type = target_.TypeOf(column);
    const Integers codes = touching_.CodesOf(column);
    if (codes.front() == kNoInteger) return;
    if (IsTimestamp(type)) {
      if (KeepsDaysApart(key)) AddOfDays(column, codes);
      return;
    }
    // A hash is dearer to test than an integer.
    if (key.is_whole() && IsNarrow(column, codes.size() * (IsIntegerOrDate(type) ? 1 : 5)))
      texts_.push_back(AmongText(ValueOf(column), type, codes));
    for (const LookUpChange& look_up : look_ups_) {
      if (look_up.column == column) AddOfClasses(look_up, codes);
    }
  }

  // A product that is sold once in each store, each time on another day, passes the tests of all stores and all days.
  void AddOfBestPair(const SummaryKeys& keys) {
    std::vector<Axis> axes;
    for (const SummaryKey& key : keys) {
      if (auto axis = AxisOf(key)) axes.push_back(*std::move(axis));
    }
    std::optional<Pairing> best;
    for (size_t i = 0; i < axes.size(); ++i) {
      for (size_t j = 0; j < i; ++j) {
        Pairing pairing(axes[j], axes[i]);
        const double most_share = best ? best->share() : kMostShareOfBox;
        const size_t most_pairs =
            purpose_ == TouchedFor::kSieving ? kMostSievingPairsOfRow * axes[i].classes.size() : SIZE_MAX;
        if (pairing.size <= std::min(most_pairs, kMostListedValues) && pairing.box() >= kSmallestBox &&
            pairing.share() < most_share)
          best = std::move(pairing);
      }
    }
    if (best) texts_.push_back(best->Text());
  }

  Integers PairsOf(const SummaryKey& first, const SummaryKey& second) const {
    const std::optional<Axis> one = AxisOf(first);
    const std::optional<Axis> other = AxisOf(second);
    if (!one || !other) return {};
    const Pairing pairing(*one, *other);
    return pairing.size <= kMostListedValues ? pairing.PairsOfMembers() : Integers();
  }

  const std::vector<std::string>& texts() const { return texts_; }

 private:
  // A test that most rows pass costs more than it spares.
  bool IsNarrow(ColumnId column, size_t values) const {
    return 3 * values <= 2 * target_.table().Summarize(column).distinct_count();
  }

  void AddOfDays(ColumnId column, const Integers& days) {
    if (days.front() < -kMostDays || days.back() > kMostDays) return;
    IntegerSet times;
    for (const int64_t day : days) Include(times, {day * kMicrosOfDay, (day + 1) * kMicrosOfDay - 1});
    texts_.push_back(WithinText(ValueOf(column), target_.TypeOf(column), times));
  }

  std::optional<Members> TouchingMembers(const LookUpChange& look_up, const Integers& codes) const {
    if (IsIntegerOrDate(target_.TypeOf(look_up.column)))
      return Members(std::from_range,
                     codes | std::views::transform([](int64_t code) { return ClassMap::Member{code}; }));
    // Asking for the values behind selectors pays only for a move, whose rows no other test narrows down.
    return std::ranges::includes(look_up.change->moved(), codes) ? touching_.MembersOf(look_up.column) : std::nullopt;
  }

  void AddOfClasses(const LookUpChange& look_up, const Integers& codes) {
    const std::optional<Members> touching = TouchingMembers(look_up, codes);
    if (!touching) return;
    const auto members = look_up.change->WholeClassesOf(*touching, purpose_ == TouchedFor::kFormerCells);
    if (!members || members->size() > kMostListedValues || members->front().code == kNoInteger ||
        !IsNarrow(look_up.column, members->size()))
      return;
    const LogicalType type = target_.TypeOf(look_up.column);
    const std::string value = ValueOf(look_up.column);
    if (IsIntegerOrDate(type)) return texts_.push_back(AmongText(value, type, CodesOf(*members)));
    // A selector alone would also pass members of other classes, and so parts of their cells.
    const auto as_number = [](const ClassMap::Member& member) {
      return (static_cast<unsigned __int128>(member.digest[1]) << 64) | member.digest[0];
    };
    texts_.push_back(
        fmt::format("{} IN (SELECT member FROM (SELECT TRY_CAST({} AS {}) AS member FROM {}) "
                    "WHERE {} AND {} IN (SELECT unnest('[{}]'::UHUGEINT[])))",
                    value, QuotedName(look_up.look_up.key()), type.ToString(), TableByName(look_up.look_up),
                    AmongText("member", type, CodesOf(*members)), MemberDigestText("member", type),
                    fmt::join(*members | std::views::transform(as_number), ",")));
  }

  std::optional<Axis> AxisOf(const SummaryKey& key) const {
    const Integers* codes = touching_.ListOf(key.column_id());
    if (codes == nullptr || std::ranges::contains(*codes, kNoInteger)) return std::nullopt;
    const LogicalType type = target_.TypeOf(key.column_id());
    const std::string value = ValueOf(key.column_id());
    Axis axis{.value = IsTimestamp(type)       ? value + "::DATE"
                       : IsIntegerOrDate(type) ? value
                                               : CodeText(value, type),
              .is_date = IsTimestamp(type) || type == LogicalType::DATE};
    if (IsTimestamp(type) ? KeepsDaysApart(key) : key.is_whole()) {
      axis.classes = *codes;
      for (const int64_t code : *codes) axis.members.try_emplace(code, 1, code);
      axis.member_count = axis.members.size();
      return axis;
    }
    const auto unmoved = std::ranges::find_if(look_ups_, [&](const LookUpChange& look_up) {
      return look_up.column == key.column_id() && look_up.change->moved().empty();
    });
    if (unmoved == look_ups_.end() || !IsIntegerOrDate(type)) return std::nullopt;
    absl::flat_hash_map<Digest, int64_t> numbers;  // These are of the touched classes.
    for (const int64_t code : *codes) {
      const ClassMap::Entry* entry = unmoved->after->Find({code});
      if (entry == nullptr) return std::nullopt;
      axis.classes.push_back(numbers.try_emplace(entry->found, std::ssize(numbers)).first->second);
    }
    for (const ClassMap::Entry& entry : unmoved->after->entries) {
      const auto touched = numbers.find(entry.found);
      if (touched == numbers.end()) continue;
      if (entry.member.code == kNoInteger) return std::nullopt;
      axis.members[touched->second].push_back(entry.member.code);
      ++axis.member_count;
    }
    return axis;
  }

  const SummaryTarget& target_;
  const TouchingRows& touching_;
  const std::deque<LookUpChange>& look_ups_;
  const TouchedFor purpose_;
  std::vector<std::string> texts_;
};

}  // namespace

bool KeepsDaysApart(const SummaryKey& key) { return key.is_whole() || (key.grain() != 0 && key.grain() < kSignGrain); }

std::optional<std::string> TouchedText(const SummaryTarget& target, const pb::Summary& summary,
                                       const TouchingRows& touching, const std::deque<LookUpChange>& look_ups,
                                       TouchedFor purpose) {
  Tests tests(target, touching, look_ups, purpose);
  for (const SummaryKey& key : summary.keys()) tests.AddOfKey(key);
  tests.AddOfBestPair(summary.keys());
  if (tests.texts().empty()) return std::nullopt;
  return fmt::format("({})", fmt::join(tests.texts(), " AND "));
}

Integers TouchedPairs(const SummaryTarget& target, const TouchingRows& touching,
                      const std::deque<LookUpChange>& look_ups, const SummaryKey& first, const SummaryKey& second) {
  return Tests(target, touching, look_ups, TouchedFor::kWholeCells).PairsOf(first, second);
}

}  // namespace varve::sql
