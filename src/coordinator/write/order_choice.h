#pragma once

#include <map>
#include <optional>
#include <span>

#include "catalog/snapshot.h"
#include "sql/derived/query_needs.h"

namespace varve::coordinator {

// What the choice of an order knows about a table.
struct OrderFacts {
  struct Time {
    uint32_t length = 0;  // Of the period that suits it.
    double periods = 1;   // That the rows then span.
    bool is_integer = false;
  };

  uint64_t rows = 0;
  catalog::pb::TableOptions options;
  std::map<catalog::ColumnId, uint64_t> distinct;
  std::map<catalog::ColumnId, Time> times;  // The columns that may give the period.
};

// The period and cluster_by for these scans, if they save far more rows than the present ones. A user's order stays.
std::optional<catalog::pb::TableOptions> ChooseOrder(const OrderFacts& table, std::span<const sql::ScanNeed> scans);
// The operation that sets them.
std::optional<catalog::pb::Operation> ChooseOrder(const catalog::Table& table, std::span<const sql::ScanNeed> scans);

}  // namespace varve::coordinator
