// What 0.3.0 let its users do under policies must replay as it ran.
#include "catalog/access/users.h"
#include "catalog/limits.h"
#include "sales_fixture.h"
#include "support/error_code.h"

namespace varve::catalog {
namespace {

pb::Operation ChangeUser(pb::UserChange::Verb verb, const std::string& name) {
  pb::Operation operation;
  operation.mutable_change_user()->set_verb(verb);
  operation.mutable_change_user()->set_name(name);
  return operation;
}

using OldPoliciesTest = SalesTest;

TEST_F(OldPoliciesTest, AWriteBesideAPolicyOfADroppedRoleStaysCommitted) {
  rules = 3;
  Commit({ChangeUser(pb::UserChange::CREATE, "ada"), ChangeUser(pb::UserChange::CREATE, "interns")});
  pb::Operation grant = On("sales", 1, "GRANT");
  grant.mutable_change_grant()->set_user("ada");
  *grant.mutable_change_grant()->mutable_grant() = OnTable(1);
  grant.mutable_change_grant()->mutable_grant()->set_level(pb::WRITE);
  pb::Operation secure = On("sales", 1, "CREATE POLICY");
  secure.mutable_set_row_security()->set_is_enabled(true);
  pb::Policy& policy = *secure.mutable_set_row_security()->add_policies();
  policy.set_is_restrictive(true);
  policy.add_role_ids(db.Pin()->users()->Require("interns").id());
  Commit({grant, secure});
  Commit({ChangeUser(pb::UserChange::DROP, "interns")});

  pb::Write write = WriteOf({Append("sales", 1, File(db.NewFileId()))});
  write.mutable_operations(0)->mutable_obeyed();
  write.set_user_name("ada");
  write.set_user_id(db.Pin()->users()->Require("ada").id());
  write.set_base_version(db.replica.version());
  write.set_rules(kRules);
  EXPECT_EQ(varve::testing::CodeOf([&] { db.Commit(write); }), sqlstate::kWriteConflict);
  write.set_rules(3);
  EXPECT_EQ(db.Commit(write), write.base_version() + 1);
}

}  // namespace
}  // namespace varve::catalog
