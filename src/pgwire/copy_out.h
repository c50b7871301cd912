#pragma once

#include <memory>

#include "sql/copy_format.h"
#include "sql/values.h"

namespace varve::pgwire {

// The same rows as the messages of COPY ... TO STDOUT, from CopyOutResponse to CopyDone, instead of as DataRows.
std::unique_ptr<sql::Rows> AsCopyData(std::unique_ptr<sql::Rows> rows, const sql::CopyFormat& format);

}  // namespace varve::pgwire
