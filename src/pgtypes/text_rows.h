#pragma once

#include <memory>
#include <string>
#include <vector>

#include "pgtypes/values.h"

// Results made of plain text, as for SHOW and EXPLAIN.
namespace varve::pgtypes {

std::vector<ResultColumn> TextColumns(const std::vector<std::string>& names);
std::unique_ptr<Rows> TextRows(std::vector<std::string> column_names, std::vector<std::vector<std::string>> rows);

}  // namespace varve::pgtypes
