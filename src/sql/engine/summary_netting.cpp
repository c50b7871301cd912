#include "sql/engine/summary_netting.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <fmt/ranges.h>

#include "embedded/column_type.h"
#include "sql/aggregates/set_functions.h"
#include "sql/hidden_columns.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/held_rows.h"

namespace varve::sql {
namespace {

using Texts = std::vector<std::string>;

// A cell is made of up to three *shares*: its old pieces, its rows as they were, and its rows as they are.
constexpr const char* kOld = "share = 0";
constexpr const char* kBefore = "share = 1";
constexpr const char* kAfter = "share = 2";
constexpr const char* kStaying = "share <> 1";

std::string Over(const char* function, const std::string& column, const char* shares) {
  return fmt::format("{}({}) FILTER ({})", function, column, shares);
}

std::string Has(const std::string& column, const char* shares) {
  return fmt::format("({} > 0)", Over("count", column, shares));
}

// The parts of the query, which grow with each key and measure.
struct NettingTexts {
  // A cell stores the key of one of its own rows. It keeps the one that it has, unless a lost row may have been the
  // last with that key. Any row that it has now will then do.
  void AddMember(const SummaryKey& key) {
    const std::string value = ValueOf(key.column_id());
    const std::string least = fmt::format("least_{}", key.column_id());
    const std::string greatest = fmt::format("greatest_{}", key.column_id());
    of_rows.push_back(fmt::format("min({}) FILTER (is_after OR role = 0) AS {}", value, least));
    of_rows.push_back(fmt::format("max({}) FILTER (role = 0) AS {}", value, greatest));
    of_cells.push_back(fmt::format("{} AS {}", value, least));
    const std::string old = Over("min", least, kOld);
    const std::string stays = fmt::format("({0} IS NOT NULL AND ({0} BETWEEN {1} AND {2}) IS NOT true)", old,
                                          Over("min", least, kBefore), Over("max", greatest, kBefore));
    results.push_back(fmt::format("CASE WHEN {} OR NOT {} THEN {} WHEN {} THEN {} ELSE {} END AS {}", stays, loses,
                                  Over("min", least, kStaying), has_rows_now, Over("min", least, kAfter), old,
                                  TextOfColumn(key.column_id())));
    doubts.push_back(fmt::format("NOT ({} OR {})", stays, has_rows_now));
    proofs_of_rows.push_back(stays);
  }

  // `is_doubted` says that a sum may be NULL, or that a set lacks the rows of its lost values.
  void AddMeasure(const Measure& measure, bool is_doubted) {
    const std::string name = TextOfColumn(FieldOf(measure));
    const std::string counts = measure.kind() == Measure::DISTINCT_COUNT
                                   ? fmt::format("role = {}", measure.column_ids(0))
                               : measure.kind() == Measure::DISTINCT_SET
                                   ? fmt::format("role = 0 OR (is_after AND role = {})", measure.column_ids(0))
                                   : "role = 0";
    of_rows.push_back(fmt::format("({} FILTER ({}))::{} AS {}", CallOf(measure), counts, measure.type(), name));
    of_cells.push_back(name);
    results.push_back(fmt::format("({})::{} AS {}", ResultOf(measure, name, is_doubted), measure.type(), name));
  }

  std::string ResultOf(const Measure& measure, const std::string& name, bool is_doubted) {
    const bool is_float = embedded::ParseType(measure.type()).IsFloating();
    if (measure.kind() == Measure::MIN || measure.kind() == Measure::MAX) {
      const char* function = measure.kind() == Measure::MIN ? "min" : "max";
      const auto reaches = [&](const char* one, const char* other) {
        return fmt::format("({} {} {})", Over(function, name, one),
                           measure.kind() == Measure::MIN ? "<=" : ">=", Over(function, name, other));
      };
      // Equal floats may differ in their sign.
      doubts.push_back(
          fmt::format("{} AND {} IS NOT true", reaches(kBefore, kOld), is_float ? "false" : reaches(kAfter, kBefore)));
      return Over(function, name, kStaying);
    }
    if (measure.kind() == Measure::DISTINCT_SET) {
      // Each side has one share, so `min` only picks it.
      const std::string lost = Over("min", name, kBefore);
      const std::string gained = Over("min", name, kAfter);
      std::string set = fmt::format("{}({}, {}, {})", kChangedSet, Over(kDistinctSet, name, kOld), lost, gained);
      if (is_doubted) doubts.push_back(fmt::format("{0} IS NOT NULL AND {0} IS DISTINCT FROM {1}", lost, gained));
      proofs_of_rows.push_back(set + " IS NOT NULL");
      return set;
    }
    if (is_float) {
      doubts.push_back(Has(name, kBefore));
      return Over("sum", name, kStaying);
    }
    std::string net = fmt::format("sum(CASE WHEN {0} THEN -{1} ELSE {1} END)", kBefore, name);
    proofs_of_rows.push_back(net + " <> 0");
    if (measure.kind() == Measure::SUM && is_doubted)
      doubts.push_back(fmt::format("{} AND NOT {} AND {} = 0", Has(name, kBefore), Has(name, kAfter), net));
    return net;
  }

  std::string DoubtText() const {
    // It is NULL for a cell that loses a row which it never had.
    return fmt::format(
        "CASE WHEN NOT {} THEN false WHEN NOT {} THEN NULL "
        "ELSE (({}) IS NOT true OR ({})) IS true END",
        loses, Has("share", kOld), fmt::join(proofs_of_rows, " OR "), fmt::join(doubts, ") OR ("));
  }

  const std::string loses = fmt::format("({} IS true)", Over("bool_or", "is_measured", kBefore));
  const std::string has_rows_now = Has("share", kAfter);

  Texts of_rows = {"1 + is_after::INTEGER AS share", "bool_or(role = 0) AS is_measured", "min(own_code) AS own_code",
                   "min(cell_id) AS cell_id"};
  Texts of_cells = {"0 AS share", "true AS is_measured", "own_code", "cell_id"};
  Texts results = {"true AS " + TextOfColumn(kIsCellColumn), "min(own_code) AS own_code", "min(cell_id) AS cell_id"};
  Texts proofs_of_rows = {has_rows_now};  // If any holds, the cell is not empty.
  Texts doubts = {"false"};               // They matter only if the cell loses a row.
};

}  // namespace

bool Netting::IsDoubted(const Measure& measure) const {
  if (measure.kind() == Measure::DISTINCT_SET) return doubted_sets_.contains(measure.column_ids(0));
  if (measure.column_ids_size() != 1 || measure.argument() != TextOfColumn(measure.column_ids(0))) return true;
  const catalog::pb::ColumnStats stats = target_.table().Summarize(measure.column_ids(0));
  return !stats.has_null_count() || stats.null_count() > 0;
}

Probe Netting::Net(const Held& rows, const Held& cells) const {
  NettingTexts texts;
  Texts row_groups = {"is_after"};
  Texts parts;
  for (const std::string& text : ids_.PartTexts()) {
    const std::string& part = parts.emplace_back(fmt::format("part_{}", parts.size()));
    row_groups.push_back(text);
    texts.of_rows.push_back(fmt::format("{} AS {}", text, part));
    texts.of_cells.push_back(texts.of_rows.back());
  }
  for (size_t whole_keys = 0; const SummaryKey& key : summary_.keys()) {
    if (key.is_whole()) {
      texts.results.push_back(fmt::format("{} AS {}", parts[whole_keys++], TextOfColumn(key.column_id())));
    } else {
      texts.AddMember(key);
    }
  }
  for (const Measure& measure : summary_.measures()) texts.AddMeasure(measure, IsDoubted(measure));

  Probe query{.held = {rows}};
  std::string shares = fmt::format("SELECT {} FROM {} GROUP BY {}", fmt::join(texts.of_rows, ", "),
                                   query.held.front()->Text(), fmt::join(row_groups, ", "));
  if (cells) {
    shares += fmt::format(" UNION ALL BY NAME SELECT {} FROM {}", fmt::join(texts.of_cells, ", "),
                          query.held.emplace_back(cells)->Text());
  }
  query.text = fmt::format("SELECT {}, {} AS is_in_doubt FROM ({}) GROUP BY ({}) HAVING bool_or(is_measured)",
                           fmt::join(texts.results, ", "), texts.DoubtText(), shares, fmt::join(parts, ", "));
  return query;
}

Held Netting::Hold(const Probe& netted) const {
  return target_.Hold(netted, {}, [](duckdb::DataChunk& chunk) {
    chunk.Flatten();
    if (!duckdb::FlatVector::Validity(chunk.data.back()).CheckAllValid(chunk.size()))
      throw Error(sqlstate::kInternal, "internal error: a summary lacks the cell of a row");
  });
}

}  // namespace varve::sql
