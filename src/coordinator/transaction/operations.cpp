#include "coordinator/transaction/operations.h"

namespace varve::coordinator {

using catalog::TableDefinition;
using catalog::pb::Operation;

catalog::pb::TableRef RefOf(const TableDefinition& table) {
  catalog::pb::TableRef ref;
  ref.set_schema(table.name.schema);
  ref.set_name(table.name.name);
  ref.set_id(table.id);
  return ref;
}

Operation NewOperation(const TableDefinition& table, std::string_view label) {
  Operation operation;
  *operation.mutable_table() = RefOf(table);
  operation.set_label(label);
  if (table.options.has_row_rule()) *operation.mutable_obeyed() = table.options.row_rule();
  return operation;
}

Operation Create(const TableDefinition& object) {
  Operation operation = NewOperation(object, "CREATE " + catalog::pb::ObjectKind_Name(object.kind));
  Operation::CreateTable& create = *operation.mutable_create_table();
  create.mutable_columns()->Assign(object.columns.begin(), object.columns.end());
  *create.mutable_options() = object.options;
  create.set_kind(object.kind);
  create.set_view_query(object.view_query);
  return operation;
}

Operation Drop(const TableDefinition& object) {
  Operation operation = NewOperation(object, "DROP " + catalog::pb::ObjectKind_Name(object.kind));
  operation.mutable_drop_table();
  return operation;
}

}  // namespace varve::coordinator
