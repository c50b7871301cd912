#pragma once

#include <map>
#include <string>

#include "catalog/access.pb.h"
#include "meta/client.h"
#include "sql/engine/engine.h"

// What ALTER USER and ALTER DATABASE set for new sessions.
namespace varve::coordinator {

// Gives the value its usual spelling. Throws as SET does, or 0A000 for a setting that can have no default.
void CheckDefault(sql::Engine& engine, catalog::pb::SettingDefault& setting);

// While the replicas do not answer, these are the last ones known. Throws 57P03 if none are.
std::map<std::string, std::string> DefaultsAtLogin(meta::Client& meta, const std::string& user);

}  // namespace varve::coordinator
