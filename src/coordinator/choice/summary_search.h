#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "coordinator/choice/sample.h"

namespace varve::coordinator {

inline constexpr double kMostCellsForEachRow = 0.33;
// What so many cells add to Burden::upkeep.
inline constexpr double kUpkeepOfCellForEachRow = 25;

// What a summary has: each bit is a measure, or one thing that a key tells apart.
using Traits = std::bitset<256>;

// One way in which a summary can serve a query.
struct Wish {
  bool IsMetBy(const Traits& held) const { return (needed & ~held).none() && (spoilers & held).none(); }

  Traits needed;    // With all that follows from that.
  Traits spoilers;  // With any of these, its distinct counts would not add up.
  Traits members;   // The keys whose values it reads from sets.
  // What its distinct counts take for each cell and for each member, in rows that are read.
  double cost_of_cell = 0;
  double cost_of_member = 0;
};

// What a summary takes, for each row of its table.
struct Burden {
  double cells = 0;
  double bytes = 0;
  double upkeep = 1;  // In multiples of what building and keeping a tiny summary of plain columns and sums costs.
};

// What the search must know of summaries.
class SummaryRules {
 public:
  using Definition = catalog::pb::DerivedDefinition;
  enum class Care { kGuess, kEstimate };

  virtual ~SummaryRules() = default;
  // The traits that are no measures.
  virtual Traits Keys() = 0;
  virtual Traits TraitsOf(const Definition& summary) = 0;
  // What its distinct counts take for each row, in rows that are read.
  virtual double CostOfCounting(const Definition& need) = 0;
  // A summary serves the sample by the first of these that it meets.
  virtual std::vector<Wish> WaysFor(const Sample& sample) = 0;
  // A guess is quick, and of use only beside other guesses.
  virtual Burden BurdenOf(const Traits& traits, Care care) = 0;
  // What the sets of those `members` hold for each row, in a summary with these keys. A word of a bitmap counts as one.
  virtual double MembersOf(const Traits& /*keys*/, const Traits& /*members*/, Care /*care*/) { return 0; }
  // The whole columns of which these keys have coarser classes.
  virtual std::vector<Traits> WholeColumnsOf(const Traits& /*keys*/) { return {}; }
  // Further keys that make the same classes, as a date, its integer key and a timestamp's day do.
  virtual std::vector<Traits> TwinsOf(const Traits& /*keys*/) { return {}; }
  // The keys by which many queries filter, each with the share of those, the commonest first.
  virtual std::vector<std::pair<Traits, double>> UsualFilters() { return {}; }
  // Of the pairs of rows that agree in an index's column, the share that agrees in the table's sort key too.
  virtual double ShareLyingTogether(catalog::ColumnId /*sought*/) { return 1; }
  virtual Definition Define(const Traits& traits) = 0;
};

// Samples that are alike. The costs are for them all.
struct Demand {
  // With so many cells and members of sets for each row. It is infinite where a query would read the rows instead.
  double CostAt(const Wish& way, double cells, double members) const;

  std::vector<Wish> ways;
  size_t samples = 0;
  double cost = 0;           // Without a chosen summary.
  double least_cost = 0;     // With one that has no cells.
  double cost_of_cells = 0;  // What a cell for each row would add to that.
  double read_rows = 0;
  double passing_rows = 0;
};

struct SummaryPick {
  Traits traits;
  Burden burden;
  bool is_built = false;
  std::optional<catalog::pb::DerivedDefinition> definition;  // If it was chosen before.
};

struct SummaryMarket {
  // As the rules say, unless a summary with these keys has been measured.
  Burden BurdenOf(const Traits& traits, SummaryRules::Care care) const;
  // What the summary costs, in the units of the demands.
  double PriceOf(const SummaryPick& pick) const;
  // What the demand costs with it, which is infinite if it does not serve.
  double CostWith(const Demand& demand, const SummaryPick& pick) const;

  SummaryRules& rules;
  std::span<const Demand> demands;
  double unit_of_price = 0;        // Prices are shares of this cost.
  double surcharge_on_upkeep = 0;  // The prices of Burden::upkeep are shares of this too.
  double bytes_for_each_row = 0;
  double room = 0;                                    // As a share of the table's size.
  std::unordered_map<Traits, double> measured_cells;  // By the keys.
};

// Adds, replaces, merges and drops summaries, so that the demands' costs and the summaries' prices have the least sum.
std::vector<SummaryPick> ImproveSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks);
// Only drops those that do not repay their price, or do not fit the room.
std::vector<SummaryPick> ThinSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks);

}  // namespace varve::coordinator
