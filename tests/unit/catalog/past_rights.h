#pragma once

#include "catalog/access/rights.h"
#include "writes.h"

// Operations and reads for tests of what the user `ann` may see of the past.
namespace varve::catalog {

inline pb::Operation CreateAnn() {
  pb::Operation operation;
  operation.mutable_change_user()->set_verb(pb::UserChange::CREATE);
  operation.mutable_change_user()->set_name("ann");
  return operation;
}

inline pb::Operation GrantToAnn(const std::string& name, TableId id) {
  pb::Operation operation = On(name, id, "GRANT");
  operation.mutable_change_grant()->set_user("ann");
  *operation.mutable_change_grant()->mutable_grant() = OnTable(id);
  operation.mutable_change_grant()->mutable_grant()->set_level(pb::READ);
  return operation;
}

// This is ENABLE or DISABLE ROW LEVEL SECURITY.
inline pb::Operation Secure(const std::string& name, TableId id, bool is_protected) {
  pb::Operation operation = On(name, id, "ALTER TABLE");
  operation.mutable_set_row_security()->set_is_enabled(is_protected);
  operation.set_opens_rows(!is_protected);
  return operation;
}

// It is empty if she may query that version.
inline std::string AnnsRefusal(LocalCatalog& db, const std::string& name, Version at) try {
  const auto whole = db.Pin();
  const auto seen = SeenBy({"ann", whole->users()->Require("ann").id()}, whole);
  return seen->FindTable({.name = name}, at)->definition().options.row_rule().refusal();
} catch (const Error& error) {
  return error.what();
}

}  // namespace varve::catalog
