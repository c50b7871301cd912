#pragma once

#include "load/sources/source_file.h"

namespace varve::load {

// 2.000 may be two, or two thousand. Throws 22P02 if the file's `number_fields` have such a number, something suggests
// thousands, and no other number shows that its points mark fractions. Bad rows must have no say: if they are to be
// set aside, that comes first.
void RefuseDoubtfulPoints(LoadSession& session, const SourceFile& file);

}  // namespace varve::load
