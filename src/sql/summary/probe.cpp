#include "sql/summary/probe.h"

#include <fmt/format.h>

#include "sql/content_names.h"

namespace varve::sql {

using catalog::pb::Column;
using catalog::pb::DataFile;

pb::TableScan ProbeInput(const std::vector<DataFile>& files, const std::vector<Column>& columns) {
  pb::TableScan scan;
  scan.mutable_columns()->Assign(columns.begin(), columns.end());
  scan.mutable_files()->Assign(files.begin(), files.end());
  for (const DataFile& file : files) scan.set_estimated_rows(scan.estimated_rows() + file.row_count());
  return scan;
}

std::string NameOf(const Probe& probe) {
  std::string name = fmt::format("{}:{}", probe.text.size(), probe.text);
  for (const pb::TableScan& input : probe.inputs) {
    for (const Column& column : input.columns()) name += ContentName(column);
    name += '|';
    for (const DataFile& file : input.files()) name += ContentName(file);
    name += ';';
  }
  return name;
}

}  // namespace varve::sql
