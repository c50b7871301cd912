#pragma once

#include <string>

#include "catalog/snapshot.h"

namespace varve::sql {

// Lists the expressions over `value`, with commas, that together tell apart all that the column can store. Equal values
// may look different, as 0 and -0 do. The places of a number are a stored column of their own: see AsStored.
std::string TextsToCompare(const catalog::pb::Column& column, const std::string& value);

}  // namespace varve::sql
