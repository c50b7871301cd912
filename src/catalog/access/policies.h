#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "catalog/access/rights.h"

// Which policies bind whom. What their conditions mean is for sql/policies.
namespace varve::catalog {

// Those that it has.
std::vector<pb::Policy::Condition*> ConditionsOf(pb::Policy& policy);

bool AreSame(const google::protobuf::MessageLite& a, const google::protobuf::MessageLite& b);
bool HaveSameRule(const TableDefinition& a, const TableDefinition& b);

// Throws for repeated or long names, and past the limit on size.
void CheckRowSecurity(const pb::RowSecurity& security);

// The policies of the first definition with the column IDs of the last, which are 0 where that lacks a column.
pb::RowSecurity SecurityThrough(const std::vector<const TableDefinition*>& definitions);

// Those that govern `table`, which may be of any version, with its column IDs: the policies of its last heir at
// `today`, or of `governing` if a transaction sees that heir so.
pb::RowSecurity TodaysSecurity(Snapshot& snapshot, Version today, const Lineage& lineage, const TableDefinition& table,
                               std::shared_ptr<const TableDefinition> governing = nullptr);

// Empty if all rows are open. The first is for a table of the present, whose ADMIN is never bound.
std::optional<pb::RowRule> RuleFor(const Rights& rights, const TableDefinition& table);
std::optional<pb::RowRule> RuleFor(const Rights& rights, const TableDefinition& table, const pb::RowSecurity& security);

// For an operation that changes rows. Throws unless no policy binds its writer, or it has obeyed just those that do.
void RequireObeyed(const pb::Operation& operation, const TableDefinition& table, const Rights& rights);

// Throws 42501. `verb` takes the table as its object.
[[noreturn]] void RefuseUnderPolicies(std::string_view verb, const TableDefinition& table);
// Throws 40001.
[[noreturn]] void RefuseChangedPolicies(const TableDefinition& table);

}  // namespace varve::catalog
