#pragma once

#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "catalog/access/rights.h"
#include "catalog/tables/column_origins.h"

// Which policies bind whom. What their conditions mean is for sql/policies.
namespace varve::catalog {

// Those that it has.
std::vector<pb::Policy::Condition*> ConditionsOf(pb::Policy& policy);

// Those that it applies to, and those that its conditions name.
std::set<uint64_t> RolesOf(const pb::Policy& policy);

bool AreSame(const google::protobuf::MessageLite& a, const google::protobuf::MessageLite& b);
bool HaveSameRule(const TableDefinition& a, const TableDefinition& b);

// The default of the database, which no ordinary user can change. It is that of the conditions of 0.3.0.
std::string DatabaseZoneOf(const Users& users);

// Throws for repeated or long names, and past the limit on size.
void CheckRowSecurity(const pb::RowSecurity& security);

// For the commit of this version. See ViewSources.made_by.
void DateNewConditions(pb::RowSecurity& security, Version version);

// With the column IDs of another definition, which are 0 where that lacks a column.
pb::RowSecurity WithColumns(pb::RowSecurity security, const ColumnPairs& pairs);

// The sources of subqueries that follow their tables and columns.
std::vector<pb::TableRef*> TiedSourcesOf(pb::RowSecurity& security);

// The policies that govern `table`, which may be of any version: those of its last heir at `today`. They have the
// table's column IDs, and today's names for their sources. Empty if an earlier release has forgotten them.
std::optional<pb::RowSecurity> TodaysSecurity(Snapshot& snapshot, Version today, const Lineage& lineage,
                                              const TableDefinition& table);

// Empty if all rows are open. The first is for a table of the present, whose ADMIN is never bound.
std::optional<pb::RowRule> RuleFor(const Rights& rights, const TableDefinition& table);
std::optional<pb::RowRule> RuleFor(const Rights& rights, const TableDefinition& table, const pb::RowSecurity& security);
void AddToRule(pb::RowRule& rule, const pb::Policy& policy, const TableDefinition& table);

// For an operation that changes rows. Throws unless no policy binds its writer, or it has obeyed just those that do.
void RequireObeyed(const pb::Operation& operation, const TableDefinition& table, const Rights& rights, uint32_t rules);

// Throws 42501. `verb` takes the table as its object.
[[noreturn]] void RefuseUnderPolicies(std::string_view verb, const TableDefinition& table);
// Throws 2BP01.
[[noreturn]] void RefuseToDropRole(std::string_view role, const pb::Policy& policy, const TableDefinition& table);
// Throws 40001.
[[noreturn]] void RefuseChangedPolicies(const TableDefinition& table);

// Null if none is kept.
std::shared_ptr<const TableDefinition> LastDefinition(Snapshot& snapshot, Version today, const Lineage::Member& table);

}  // namespace varve::catalog
