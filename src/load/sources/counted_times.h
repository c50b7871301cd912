#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "load/values/value_form.h"

// Spark's intervals and pandas' periods are plain integers in Parquet. Only their writers' notes say what they count.
namespace varve::load {

// The leaves of each column in the schema that Spark keeps in a footer. All but intervals are plain. Empty if none is
// one.
std::map<std::string, std::vector<LeafForm>> SparkIntervals(std::string_view schema);

// `note` is that of the Arrow type pandas.period. Plain for a frequency of uneven periods, or of less than a second.
LeafForm PandasPeriod(const std::string& note);

}  // namespace varve::load
