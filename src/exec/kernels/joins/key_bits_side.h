#pragma once

#include <duckdb.hpp>

#include <memory>

#include "exec/kernels/joins/join_side.h"

namespace varve::exec::kernels {

// The computed side of a semi or anti join as a bit for each integer in its key's range, with no index to build. Null
// if it is not of that kind or the range is too wide. Throws 53200 if it then has too many rows for an index either.
std::shared_ptr<const JoinSide> SideOfKeyBits(const sql::kernels::Pipeline& pipeline,
                                              const sql::kernels::Relation& relation,
                                              const duckdb::ColumnDataCollection& rows);

}  // namespace varve::exec::kernels
