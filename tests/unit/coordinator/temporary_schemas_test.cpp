#include "coordinator/transaction/temporary_schemas.h"

#include <gtest/gtest.h>

#include "catalog/files/table_files.h"
#include "catalog/state/draft.h"
#include "coordinator/transaction/operations.h"
#include "placement/new_member.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;

class Absences : public ::testing::Test {
 protected:
  Absences() { Restart(); }

  void Restart() { sweeper.emplace().set_incarnation(1); }

  // With a sweep every 5 s.
  void Pass(Duration time) {
    for (const Instant end = now + time; now < end; now += 5s) {
      for (const catalog::pb::Operation& operation : sweeper->Sweep(objects, roster, now)) {
        if (operation.has_drop_table()) return objects.clear();
        if (are_notes_refused) continue;
        objects.front().options.clear_comments();
        if (!operation.set_comment().text().empty()) *objects.front().options.add_comments() = operation.set_comment();
      }
    }
  }

  std::vector<TableDefinition> objects = {{.id = 1, .name = {"pg_temp_a_1", ""}, .kind = catalog::pb::SCHEMA},
                                          {.id = 2, .name = {"pg_temp_a_1", "scratch"}}};
  placement::Roster roster;
  Instant now = Now();
  bool are_notes_refused = false;
  std::optional<TemporarySchemas> sweeper;
};

TEST_F(Absences, AddUpThroughRestarts) {
  for (int round = 0; round < 3; ++round) {
    Pass(190s);
    EXPECT_FALSE(objects.empty());
    Restart();
  }
  Pass(90s);
  EXPECT_TRUE(objects.empty());
}

TEST_F(Absences, AreCountedThoughAFullStoreRefusesTheirNotes) {
  Pass(1min);
  are_notes_refused = true;
  Pass(8min);
  EXPECT_FALSE(objects.empty());
  Pass(2min);
  EXPECT_TRUE(objects.empty());
}

TEST_F(Absences, AreForgottenWhenTheCoordinatorReturns) {
  Pass(9min);
  roster.members.emplace_back().set_incarnation(0xa);
  Pass(5s);
  roster.members.clear();
  Pass(9min);
  EXPECT_FALSE(objects.empty());
  Pass(2min);
  EXPECT_TRUE(objects.empty());
}

TEST_F(Absences, AreToldApartForCoordinatorsThatStartedTogether) {
  for (const char* name : {"coordinator-0", "coordinator-1"}) {
    roster.members.emplace_back().set_name(name);
    roster.members.back().set_incarnation(0xa);
  }
  TemporarySchemas second;
  second.set_incarnation(placement::UniqueIncarnation(roster.members[1]));
  for (const auto name = second.NewName(); TableDefinition& object : objects) object.name.schema = *name;
  Pass(11min);
  EXPECT_FALSE(objects.empty());
  roster.members.pop_back();
  Pass(11min);
  EXPECT_TRUE(objects.empty());
}

// Has every schema that it is asked for, all empty.
class EmptySchemas : public catalog::DraftBase {
 public:
  catalog::Version version() const override { return 1; }
  std::vector<catalog::TableName> ViewsTiedTo(const catalog::pb::TableRef&) const override { return {}; }
  std::vector<catalog::TableName> TablesWithPolicies() const override { return {}; }
  std::vector<catalog::DatedDefinition> DefinitionsOf(catalog::TableId, catalog::Version,
                                                      catalog::Version) const override {
    return {};
  }
  bool is_commit() const override { return true; }
  std::shared_ptr<const catalog::Tags> tags() const override { return nullptr; }
  std::shared_ptr<const catalog::ObjectRecord> ObjectsOf(const catalog::TableDefinition&) const override { return {}; }
  std::vector<catalog::pb::Warehouse> Warehouses() const override { return {}; }
  std::shared_ptr<const catalog::Users> users() const override { return std::make_shared<catalog::Users>(); }
  std::optional<catalog::Fate> FateOf(catalog::TableId /*table*/) const override { return std::nullopt; }
  std::shared_ptr<const catalog::Table> Past(catalog::TableId /*table*/, catalog::Version /*at*/) const override {
    return nullptr;
  }
  std::optional<catalog::Compaction> CompactionAt(catalog::TableId /*table*/, catalog::Version /*at*/) const override {
    return std::nullopt;
  }
  std::shared_ptr<const catalog::Table> Current(const catalog::TableName& name) const override {
    return MakeTable(std::make_shared<TableDefinition>(Schema(name.schema)), catalog::TableFiles());
  }
  std::vector<catalog::TableName> Names() const override {
    ++listings;
    return {};
  }

  static TableDefinition Schema(const std::string& name) {
    return {.id = 1, .name = {name, ""}, .kind = catalog::pb::SCHEMA};
  }

  mutable int listings = 0;
};

TEST(TemporarySchemas, DroppingManyListsTheDatabaseOnce) {
  catalog::pb::Write write;
  for (int i = 0; i < 100; ++i) *write.add_operations() = Drop(EmptySchemas::Schema(fmt::format("pg_temp_a_{}", i)));
  const EmptySchemas base;
  const catalog::Draft draft = MakeDraft(write, base);
  EXPECT_EQ(draft.tables.size(), 100);
  EXPECT_FALSE(draft.users) << "no schema has a grant, so the users need not be searched";
  EXPECT_EQ(base.listings, 1);
}

}  // namespace
}  // namespace varve::coordinator
