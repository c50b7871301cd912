#pragma once

#include <functional>
#include <set>
#include <string>

#include "sql/row_rules/row_test.h"

namespace varve::sql {

// Few functions are trusted not to.
bool MayFail(const duckdb::Expression& term);

// Null if the policy has no say in the question.
const catalog::pb::Policy::Condition* ConditionFor(const catalog::pb::Policy& policy, const RowQuestion& question);

// Those that it lists, and then those that files have beside them. A place in the rule counts these.
std::vector<catalog::pb::Column> ColumnsOfRule(const catalog::pb::RowRule& rule);
// Throws 42501 if the table's version lacks it.
catalog::pb::Column ColumnOfRule(const catalog::pb::RowRule& rule, size_t place);

// For a scan that is read as by SELECT. Does nothing for a table without a rule.
void GiveRule(pb::TableScan& scan, const catalog::TableDefinition& table);

// The names of the statement's tables that have a rule, even if its plan has lost their scans.
std::set<std::string> RuledTables(duckdb::ClientContext& connection);

// Has the scan read the column at that place of its rule, whether or not the query can see it.
ExpressionPtr RuleColumn(duckdb::LogicalGet& scan, size_t place);

// All by which the scan's rule may tell rows apart, for a plan that is not yet optimised.
Expressions ColumnsThatHideRows(duckdb::LogicalGet& scan);

// The whole test, over what `column_at` gives for each place of the rule.
ExpressionPtr TestOver(duckdb::ClientContext& connection, const RowQuestion& question,
                       const std::function<ExpressionPtr(size_t)>& column_at);

// The value of a row that is written, or 42501 if that fails the test.
ExpressionPtr Checked(duckdb::ClientContext& connection, ExpressionPtr value, ExpressionPtr test,
                      std::string_view table);

// For an optimised plan that has no files yet. Each rule becomes filters of its scan, and the query's own conditions
// that can fail come after those, so that no error tells of a hidden row.
void ApplyRowRules(duckdb::ClientContext& connection, OperatorPtr& plan);

}  // namespace varve::sql
