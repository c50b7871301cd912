#include "sql/reuse/reuse_key.h"

#include <algorithm>

#include "base/crypto.h"

namespace varve::sql {

ReuseKey::ReuseKey(const StatementState& statement, std::string_view text,
                   std::span<const pgtypes::Parameter> parameters)
    : statement_(&statement), client_facts_(statement.context.client.read_so_far().size()) {
  constexpr size_t kUsualBytesOfSettings = 2048;
  constexpr size_t kLongestCopied = 64 << 10;  // A key is made outside its statement's memory account.
  std::string all;
  all.reserve(std::min(text.size(), kLongestCopied) + kUsualBytesOfSettings);
  const auto add_number = [&](uint64_t number) { all.append(reinterpret_cast<const char*>(&number), sizeof(number)); };
  const auto add = [&](std::string_view field) {
    add_number(field.size());
    all += field.size() <= kLongestCopied ? field : std::string_view(Sha256(field));
  };
  add(text);
  add_number(parameters.size());
  // Taken apart, so that a new field cannot be forgotten.
  for (const auto& [type, format, bytes, described] : parameters) {
    add_number(type);
    add_number(described);
    add(!bytes ? "null" : format == pgtypes::Format::kText ? "text" : "binary");
    if (bytes) add(*bytes);
  }
  for (const SettingValues* values : {&statement.context.settings, &statement.context.client.read_so_far()}) {
    for (const auto& [name, value] : *values) {
      add(name);
      add(value);
    }
  }
  digest_ = Sha256(all);
}

}  // namespace varve::sql
