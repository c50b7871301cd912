#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <map>
#include <string>
#include <string_view>

// A short cut spares a statement work, and must never change its answer. Most pay only at sizes that tests do not
// reach, so a test can forbid or force each one by its name:
//
//   SET varve_test.short_cuts = '-all,kernels,+leading_groups'
//
// The items apply in turn. A minus forbids, a plus forces wherever the short cut is right, and a bare name restores
// the usual choice. A process heeds that setting only if VARVE_TEST_SHORT_CUTS is in its environment.
namespace varve::sql {

inline constexpr const char* kShortCutsSetting = "varve_test.short_cuts";

// tests/differential/test_short_cuts.py fails unless its queries take each of these.
inline constexpr auto kShortCutNames = std::to_array<std::string_view>({
    // These spare planning or running the statement again.
    "kept_plans",
    "carried_conditions",
    "kept_results",
    "content_names",
    // These rewrite a plan once.
    "constant_subqueries",
    "unused_joins",
    "early_look_ups",
    "local_midnights",
    "inlined_with",
    "padded_outer_joins",
    "open_ends",
    "inner_joins",
    // These choose what a run reads.
    "pruning",
    "shared_rows",
    "key_sets",
    "carried_filters",
    "catalog_answers",
    "derived_files",
    "placement_groups",
    "implied_ranges",
    "numbered_values",
    // These place joins.
    "repeated_sides",
    "turned_joins",
    "late_filters",
    "key_filters",
    "pruning_by_keys",
    "needles",
    "bounds_by_one_row",
    "direct_exists",
    "rescanned_outer_rows",
    // These place aggregates, sorts and windows.
    "late_joins",
    "groups_before_ranges",
    "distinct_sets",
    "set_parts",
    "disjoint_distincts",
    "folded_rows",
    "whole_scans",
    "own_keys",
    "leading_groups",
    "spread_grouping_sets",
    "vocabularies",
    "sorted_ranges",
    "windows_on_workers",
    // These run operators.
    "kernels",
    "bands",
    "pair_tests",
    "top_rows",
    "flat_operators",
    "short_runs",
    // This one can only be forced: even the smallest shuffle is then read in several partitions.
    "small_partitions",
});

// A name that is not in the table does not compile.
struct ShortCut {
  consteval ShortCut(const char* name)  // NOLINT(google-explicit-constructor): callers write just the name.
      : number(std::ranges::find(kShortCutNames, name) - kShortCutNames.begin()) {
    static_cast<void>(kShortCutNames.at(number));
  }

  size_t number;
};

class ShortCuts {
 public:
  ShortCuts() = default;
  // Throws 22023 for an unknown name.
  explicit ShortCuts(std::string_view setting);
  static ShortCuts Of(const std::map<std::string, std::string>& settings);

  bool Allows(ShortCut cut) const { return !forbidden_[cut.number]; }
  bool Forces(ShortCut cut) const { return forced_[cut.number]; }
  // `pays` must speak only of cost, and never of whether the short cut is right.
  bool Wants(ShortCut cut, bool pays) const { return Allows(cut) && (pays || Forces(cut)); }
  bool forbids_any() const { return forbidden_.any(); }

 private:
  std::bitset<kShortCutNames.size()> forbidden_;
  std::bitset<kShortCutNames.size()> forced_;
};

bool AreShortCutsTested();
// A process under test counts these as the metric short_cuts_total. Thread-safe.
void NoteTaken(ShortCut cut);

}  // namespace varve::sql
