#pragma once

#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <string>

#include "catalog/write.pb.h"

// Whatever a coordinator or a worker keeps from one query to the next is named by all that decides its values: these
// names of its files and columns, its expressions unless they are volatile or ReadsClock, and the zone and calendar.
namespace varve::sql {

// A commit changes the hidden columns of a file, but not its ID.
inline std::string ContentName(const catalog::pb::DataFile& file) {
  return fmt::format("{}/{}/{}/{}/{}/{}:{}{},", file.id(), file.birth_version(), file.change(), file.except().id(),
                     file.copy_reading().size(), file.region().size(), file.copy_reading(), file.region());
}

// After a rollback, another column gets the same ID.
inline std::string ContentName(const catalog::pb::Column& column) {
  return absl::StrCat(column.id(), "/", column.measure(), "/", column.type().size(), "/", column.absent_value().size(),
                      column.has_absent_value() ? "=" : ":", column.type(), column.absent_value(), " ");
}

}  // namespace varve::sql
