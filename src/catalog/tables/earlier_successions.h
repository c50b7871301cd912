#pragma once

#include "catalog/tables/successions.h"
#include "catalog/tables/tables.h"

namespace varve::catalog {

// Releases up to 0.3.0 saved no record, so it is written once from the names and definitions that they kept. Tables
// that they had forgotten are passed over, and columns are linked only where the definitions leave no doubt.
Successions SuccessionsOfEarlierRelease(const Tables& tables, const EarlierCommits& earlier);

}  // namespace varve::catalog
