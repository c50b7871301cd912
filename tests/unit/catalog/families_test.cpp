#include "catalog/tables/families.h"

#include "catalog/limits.h"
#include "catalog/state/state.h"
#include "past_rights.h"

namespace varve::catalog {
namespace {

class FamiliesTest : public ::testing::Test {
 protected:
  FamiliesTest() { Commit({CreateAnn()}); }

  Version Commit(std::initializer_list<pb::Operation> operations) { return Commit(WriteOf(operations)); }

  Version Commit(pb::Write write) {
    write.set_base_version(db.replica.version());
    write.set_rules(rules);
    return db.Commit(write);
  }

  // Table 1 gets the name `t`, and outlasts the others.
  Version CreateLasting(bool is_protected) {
    return Commit({Create("t"), SetRetention("t", 0, 1000h), GrantToAnn("t", 0), Secure("t", 0, is_protected)});
  }

  // Its policy differs from that of any other number, but hides no row.
  static pb::Operation SecureApart(const std::string& name, TableId id, bool is_protected, TableId number) {
    pb::Operation operation = Secure(name, id, is_protected);
    if (!is_protected) return operation;
    pb::Policy& policy = *operation.mutable_set_row_security()->add_policies();
    policy.set_name("own");
    policy.set_command(pb::Policy::INSERT);
    policy.add_role_ids(0);
    policy.mutable_new_rows()->set_text(fmt::format("{} > 0", number));
    return operation;
  }

  // As dbt does it. The new table is `id + 1`.
  Version Rebuild(TableId id, bool is_protected, bool has_own_policy = true) {
    const Version swapped = Commit({Create("new"), Rename("t", id, "old"), Rename("new", 0, "t"), GrantToAnn("t", 0),
                                    SecureApart("t", 0, is_protected, has_own_policy ? id : 0)});
    Commit({Drop("old", id)});
    return swapped;
  }

  void Upgrade() {
    pb::Command command;
    command.mutable_open_lease()->set_token(db.replica.slot());
    command.mutable_open_lease()->set_rules(rules = kRules);
    const LeaseId lease = db.Log(command).lease();
    command.mutable_close_lease();
    command.set_lease(lease);
    db.Log(command);
  }

  // Makes so many other names expire that the catalog forgets all earlier ones.
  void CrowdOutNames(TableId next_id) {
    pb::Write create;
    pb::Write drop;
    for (size_t i = 0; i <= kMaxForgottenNames; ++i) {
      *create.add_operations() = Create(fmt::format("crowd{}", i));
      if (i > 0) *drop.add_operations() = Drop(fmt::format("crowd{}", i), next_id + i);
    }
    Commit(create);
    Commit(drop);
    db.Age(2h);
  }

  const Tables& tables() const { return db.replica.state().tables; }
  FamilyId FamilyOf(const std::string& name) const { return tables().families().Of(KeyOf({.name = name})); }
  bool IsOpen(Version at, const std::string& name = "t") { return AnnsRefusal(db, name, at).empty(); }

  LocalCatalog db{1h};
  uint32_t rules = kRules;
};

TEST_F(FamiliesTest, ASharedNameMergesFamiliesForGood) {
  Commit({Create("a"), Create("b"), Create("c")});
  Commit({Rename("a", 1, "old")});
  Commit({Drop("old", 1)});
  EXPECT_NE(FamilyOf("a"), FamilyOf("b"));
  Commit({Rename("b", 2, "old")});
  db.Age(2h);
  db.RestartFromCheckpoint();
  EXPECT_EQ(FamilyOf("a"), FamilyOf("b"));
  EXPECT_EQ(tables().families().Of(2), FamilyOf("a"));
  EXPECT_NE(FamilyOf("c"), FamilyOf("a"));
  EXPECT_EQ(FamilyOf("never"), 0);
}

TEST(FamilyMergesTest, TheFamilyWithFewerNamesIsAbsorbed) {
  Families families;
  EXPECT_TRUE(families.Join(1, {"s", "a"}, 1, 0).empty());
  EXPECT_TRUE(families.Join(2, {"s", "b"}, 2, 0).empty());
  EXPECT_TRUE(families.Join(2, {"s", "c"}, 3, 0).empty());
  const std::vector<Families::Merge> merges = families.Join(1, {"s", "b"}, 4, 0);
  ASSERT_EQ(merges.size(), 1);
  EXPECT_EQ(merges[0].absorbed, 1);
  EXPECT_EQ(merges[0].into, 2);
  EXPECT_FALSE(families.Find(1));
}

// Bug 4100.
TEST_F(FamiliesTest, TablesThatShareAStagingNameAreForgottenThoughAnEarlierOneStays) {
  Commit({Create("a"), Create("b"), Create("new")});
  Commit({Rename("new", 3, "stays")});
  std::map<std::string, TableId> holders{{"a", 1}, {"b", 2}};
  for (TableId id = 4; id < 200; ++id) {
    const std::string name = id % 2 == 0 ? "a" : "b";
    Commit({Create("new"), Secure("new", 0, id % 3 == 0)});
    Commit({Drop(name, std::exchange(holders[name], id)), Rename("new", id, name),
            SecureApart(name, id, id % 3 == 0, id)});
  }
  db.Age(2h);
  EXPECT_EQ(tables().size(), 3 + kMaxExpiredMembers);
}

TEST_F(FamiliesTest, ExpiredRebuildsWithoutPoliciesCloseNothing) {
  const Version first = CreateLasting(false);
  for (TableId id = 1; id < 50; ++id) Rebuild(id, false);
  db.Age(2h);
  db.RestartFromCheckpoint();
  EXPECT_TRUE(IsOpen(first));
  EXPECT_EQ(tables().size(), 3);  // The first, and the last holders of both names.
}

TEST_F(FamiliesTest, TheVersionOfASwapStaysOpenOnceItsProtectedBackupHasExpired) {
  Commit({Create("t"), GrantToAnn("t", 0), Secure("t", 0, true)});
  const Version swapped = Rebuild(1, true);
  db.Age(2h);
  Rebuild(2, true);
  EXPECT_TRUE(IsOpen(swapped));
}

TEST_F(FamiliesTest, APolicyThatIsForgottenClosesTheVersionsBeforeItsDrop) {
  const Version first = CreateLasting(true);
  for (TableId id = 1; id <= kMaxExpiredMembers + 1; ++id) Rebuild(id, true);
  db.Age(2h);
  EXPECT_TRUE(IsOpen(first));
  const Version late = Rebuild(kMaxExpiredMembers + 2, true);
  db.Age(2h);
  Rebuild(kMaxExpiredMembers + 3, true);
  db.RestartFromCheckpoint();
  EXPECT_TRUE(AnnsRefusal(db, "t", first).contains("has expired"));
  EXPECT_TRUE(IsOpen(late));
}

// Bug 7036.
TEST_F(FamiliesTest, ExpiredTablesWithEqualPoliciesCloseNothing) {
  const Version first = CreateLasting(true);
  for (TableId id = 1; id < 50; ++id) {
    Rebuild(id, true, /*has_own_policy=*/false);
    if (id % 20 == 0) db.Age(2h);
  }
  db.Age(2h);
  db.RestartFromCheckpoint();
  EXPECT_TRUE(IsOpen(first));
  EXPECT_EQ(tables().size(), 2 + kMaxExpiredMembers);
  EXPECT_EQ(tables().FamilyOf(1, db.replica.version()).stand_ins, std::set<TableId>{50 - kMaxExpiredMembers});
}

// Bug 3963.
TEST_F(FamiliesTest, ANameStaysInItsFamilyWhileATableMayHaveRowsFromIt) {
  Commit({Create("t"), GrantToAnn("t", 0)});
  const Version moved = Commit({Rename("t", 1, "old")});
  CrowdOutNames(2);
  ASSERT_FALSE(tables().LastNaming({.name = "t"}));
  Commit({Drop("old", 1)});
  EXPECT_TRUE(IsOpen(moved, "old"));
  Commit({Create("t"), GrantToAnn("t", 0), Secure("t", 0, true)});
  EXPECT_FALSE(IsOpen(moved, "old"));
}

TEST_F(FamiliesTest, AFamilyEndsWithItsLastName) {
  Commit({Create("t")});
  Commit({Drop("t", 1)});
  CrowdOutNames(2);
  EXPECT_EQ(FamilyOf("t"), 0);
  EXPECT_FALSE(tables().families().Find(1));
}

TEST_F(FamiliesTest, ANameThatMustBeForgottenClosesThePast) {
  Commit({Create("t")});
  Families families = tables().families();
  const auto name = [](size_t number) { return NameKey("s", std::to_string(number)); };
  const auto pass_through = [&](size_t number) {
    families.Join(1, name(number), 10 + number, 0);
    families.Leave(name(number), 11 + number);
  };
  const auto forget = [&] {
    families.ForgetNames([](const NameKey& key) { return key.second == "t"; }, tables().all(), 99'999);
  };
  for (size_t i = 0; i < kMaxForgottenNames; ++i) pass_through(i);
  forget();
  EXPECT_EQ(families.MarksOf(1).closed_before, 0);
  pass_through(kMaxForgottenNames);
  forget();
  EXPECT_EQ(families.Of(name(0)), 0);
  EXPECT_EQ(families.Of(name(1)), 1);
  EXPECT_EQ(families.MarksOf(1).closed_before, 99'999);
}

TEST_F(FamiliesTest, ASpareNameIsFreeOnlyToWritesOfEarlierReleases) {
  rules = 6;
  Commit({Create("t"), Secure("t", 0, true), Create("u")});
  Rebuild(1, true);
  const auto rebuild_another = [&] { Commit({Create("new"), Rename("u", 2, "old"), Rename("new", 0, "u")}); };
  rules = kRules;
  EXPECT_EQ(CodeOf(rebuild_another), "55000");
  rules = 6;
  EXPECT_EQ(CodeOf(rebuild_another), "ok");
}

TEST_F(FamiliesTest, ATableThatAnEarlierReleaseOpenedTakesItsBackupsName) {
  rules = 6;
  Commit({Create("t"), Secure("t", 0, true)});
  Rebuild(1, true);
  Commit({Secure("t", 2, false)});
  db.Age(2h);
  Upgrade();
  db.RestartFromCheckpoint();
  EXPECT_EQ(CodeOf([&] { Rebuild(2, false); }), "ok");
}

class UpgradedFamiliesTest : public FamiliesTest, public ::testing::WithParamInterface<std::tuple<uint32_t, bool>> {
 protected:
  UpgradedFamiliesTest() { rules = std::get<0>(GetParam()); }

  const bool is_protected = std::get<1>(GetParam());
};

// Release 0.3.0 did not note whether a table ended with row security.
TEST_P(UpgradedFamiliesTest, AForgottenRebuildClosesThePastUnlessItIsKnownToHaveBeenOpen) {
  const bool is_known_open = rules > 3 && !is_protected;
  const Version first = CreateLasting(is_protected);
  for (TableId id = 1; id < 20; ++id) Rebuild(id, is_protected);
  db.Age(2h);
  Upgrade();
  EXPECT_EQ(IsOpen(first), is_known_open);
}

TEST_P(UpgradedFamiliesTest, TablesThatExpiredInTheirTurnCloseNothing) {
  Commit({Create("t"), Secure("t", 0, is_protected)});
  for (TableId id = 1; id < 20; ++id) Rebuild(id, is_protected);
  db.Age(2h);
  const Version swapped = Rebuild(20, is_protected);
  Rebuild(21, is_protected);
  Upgrade();
  EXPECT_TRUE(IsOpen(swapped));
}

TEST_P(UpgradedFamiliesTest, ForgottenReplacementsCloseNothing) {
  const Version first = CreateLasting(is_protected);
  pb::Operation replace = Create("t");
  replace.set_keeps_grants(true);
  for (TableId id = 1; id < 20; ++id) Commit({Drop("t", id), replace, Secure("t", 0, is_protected)});
  db.Age(2h);
  ASSERT_FALSE(tables().Find(10));
  Upgrade();
  EXPECT_TRUE(IsOpen(first));
}

INSTANTIATE_TEST_SUITE_P(Rules, UpgradedFamiliesTest, ::testing::Combine(::testing::Values(3, 6), ::testing::Bool()));

}  // namespace
}  // namespace varve::catalog
