#include "coordinator/write/stand_ins.h"

#include "catalog/names.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/writes.h"

namespace varve::coordinator {
namespace {

// It fails when it is bound, and so also if no column is read.
constexpr const char* kQuery =
    "FROM query(error('a repeated request could not make this temporary table again; drop or replace it'))";

}  // namespace

void StageStandIn(Transaction& transaction, const std::string& name, bool replaces) {
  const catalog::TableName own{catalog::kTemporarySchema, name};
  StageTemporarySchema(transaction, own);
  if (const auto old = transaction.Find(own)) {
    if (!replaces) return;
    transaction.Stage({Drop(old->definition())});
  }
  catalog::TableDefinition view{.name = transaction.NewName(own), .kind = catalog::pb::VIEW, .view_query = kQuery};
  catalog::pb::Column& column = view.columns.emplace_back();
  column.set_id(1);
  column.set_name("missing");
  column.set_type("INTEGER");
  transaction.Stage({Create(view)});
}

bool DropStandIn(Transaction& transaction, const catalog::TableName& name) {
  const auto found = transaction.Find(name);
  if (!found || found->definition().view_query != kQuery) return false;
  transaction.Stage({Drop(found->definition())});
  return true;
}

}  // namespace varve::coordinator
