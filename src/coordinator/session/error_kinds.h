#pragma once

#include "base/error.h"

namespace varve::coordinator {

bool LostARace(const Error& error);
// Whether it could be that the statement was written for the tables of another version.
bool MissesItsTables(const Error& error);
// Whether the same statement on the same tables would always get it.
bool FollowsFromTables(const Error& error);
// Whether another try may be spared it.
bool IsFault(const Error& error);

}  // namespace varve::coordinator
