#pragma once

#include <memory>

#include "pgtypes/copy_format.h"
#include "pgtypes/values.h"

namespace varve::pgwire {

// The same rows as the messages of COPY ... TO STDOUT, from CopyOutResponse to CopyDone, instead of as DataRows.
std::unique_ptr<pgtypes::Rows> AsCopyData(std::unique_ptr<pgtypes::Rows> rows, const pgtypes::CopyFormat& format);

}  // namespace varve::pgwire
