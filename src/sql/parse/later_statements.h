#pragma once

#include <string>

namespace varve::sql {

// Of a text that has been parsed before, the part after its first `count` statements.
std::string TextAfterStatements(const std::string& text, size_t count);

}  // namespace varve::sql
