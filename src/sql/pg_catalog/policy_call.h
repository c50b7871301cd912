#pragma once

#include <duckdb/function/scalar_function.hpp>

#include "sql/logical/plan_tree.h"

// A policy sees all users and roles, and nothing through its reader's search path. But what it asks about each row is
// computed in its reader's statement.
namespace varve::sql::pg {

class Objects;

// Makes the parts of a policy's test that look names up see in any statement what the policy does.
void KeepPolicysCatalog(ExpressionPtr& test);

// What this thread's look-ups must use while it computes such a part. Null otherwise.
const Objects* ObjectsOfPolicyCall();

duckdb::ScalarFunction PolicyCallFunction();

}  // namespace varve::sql::pg
