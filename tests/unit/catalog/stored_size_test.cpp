#include <gtest/gtest.h>

#include "catalog/limits.h"
#include "catalog/state/state.h"
#include "catalog/stored_messages.h"
#include "sales_fixture.h"
#include "support/error_code.h"

namespace varve::catalog {
namespace {

using testing::CodeOf;

class StoredSize : public SalesTest {
 protected:
  static pb::Write NewView(size_t number, uint32_t rules) {
    pb::Operation view = Create("v" + std::to_string(number));
    view.mutable_create_table()->set_kind(pb::VIEW);
    view.mutable_create_table()->clear_options();
    view.mutable_create_table()->set_view_query(std::string(kMaxViewBytes, ' '));
    pb::Write write = WriteOf({view});
    write.set_rules(rules);
    return write;
  }
};

TEST_F(StoredSize, DefinitionsAreRefusedBeforeACheckpointIsTooLarge) {
  constexpr size_t kFitting = kMaxDefinitionBytes / kMaxViewBytes - 1;
  for (size_t i = 0; i < kFitting; ++i) db.Commit(NewView(i, kRules));
  EXPECT_EQ(CodeOf([&] { db.Commit(NewView(kFitting, kRules)); }), sqlstate::kLimitExceeded);
  EXPECT_NO_THROW(Load());
  // What a release without the limit logged still does what it did.
  EXPECT_NO_THROW(db.Commit(NewView(kFitting, 0)));
}

TEST_F(StoredSize, ADroppedTableKeepsItsDefinitionsInLessRoom) {
  const auto commit = [&](const pb::Operation& operation) {
    pb::Write write = WriteOf({operation});
    write.set_rules(kRules);
    write.set_base_version(db.replica.version());
    return db.Commit(write);
  };
  const auto describe = [&](Version version) {
    const auto table = db.Pin()->FindTable({.name = "sales"}, version);
    std::string text = Serialized(table->definition().options);
    for (const pb::Column& column : table->definition().columns) text += Serialized(column);
    return text;
  };
  const auto bytes = [&] { return db.replica.state().tables.definition_bytes(); };

  pb::Operation widen = On("sales", 1, "ALTER TABLE");
  *widen.mutable_set_columns()->add_columns() = Now()->definition().columns[0];
  std::map<Version, std::string> described;
  for (ColumnId id = 2; id < 200; ++id) {
    pb::Column& column = *widen.mutable_set_columns()->add_columns();
    column.set_id(id);
    column.set_name("c" + std::to_string(id));
    column.set_type("VARCHAR");
    pb::Operation comment = On("sales", 1, "COMMENT");
    comment.mutable_set_comment()->set_column_id(id / 2);
    comment.mutable_set_comment()->set_text(std::string(id, 'x'));
    for (const pb::Operation& operation : {widen, comment, Append("sales", 1, File(db.NewFileId()))}) {
      const Version version = commit(operation);
      described[version] = describe(version);
    }
    if (id == 50) db.Age(30min);
  }
  const uint64_t whole = bytes();
  commit(Drop("sales", 1));
  EXPECT_LT(bytes(), whole / 4);
  const Version commented = std::next(described.begin())->first;
  const auto first = db.Pin()->FindTable({.name = "sales"}, commented);
  const auto appended_to = db.Pin()->FindTable({.name = "sales"}, commented + 1);
  EXPECT_EQ(&first->definition(), &appended_to->definition());

  for (const Duration age : {0min, 40min}) {
    db.Age(age);
    const uint64_t before = bytes();
    db.RestartFromCheckpoint();
    EXPECT_EQ(bytes(), before);
    for (const auto& [version, text] : described | std::views::drop(age == 0min ? 0 : 150)) {
      EXPECT_EQ(describe(version), text) << version;
    }
  }
}

TEST_F(StoredSize, AMessageThatProtobufCannotWriteIsAnError) {
  pb::Write write;
  for (int i = 0; i < 2; ++i) write.add_operations()->mutable_label()->resize(size_t{1} << 30, ' ');
  EXPECT_EQ(CodeOf([&] { Serialized(write); }), sqlstate::kLimitExceeded);
}

TEST_F(StoredSize, AnUnknownFieldIsRefusedAtAnyDepth) {
  pb::Write write = WriteOf({Create("later")});
  pb::Column& column = *write.mutable_operations(0)->mutable_create_table()->mutable_columns(0);
  pb::Column::GetReflection()->MutableUnknownFields(&column)->AddVarint(999, 1);
  EXPECT_EQ(CodeOf([&] { db.Commit(write); }), sqlstate::kNotSupported);
}

}  // namespace
}  // namespace varve::catalog
