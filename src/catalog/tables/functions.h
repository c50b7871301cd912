#pragma once

#include <string>
#include <string_view>

#include "catalog/snapshot.h"

// Functions are kept beside tables and views, whose names they may share.
namespace varve::catalog {

inline constexpr std::string_view kEndOfFunctionName = "()";

inline TableName StoredNameOfFunction(const TableName& called) {
  return {called.schema, called.name + std::string(kEndOfFunctionName)};
}

inline std::string CalledNameOf(const TableDefinition& function) {
  return function.name.name.substr(0, function.name.name.size() - kEndOfFunctionName.size());
}

inline bool IsTableOrView(const TableDefinition& object) { return object.kind == pb::TABLE || object.kind == pb::VIEW; }

}  // namespace varve::catalog
