#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

// The commands that are ordinary PostgreSQL clients. Each reports its own errors on stderr and returns the exit status.
namespace varve::cli {

// Without `sql`, runs the statements of standard input.
int RunSql(const std::string& dsn, const std::optional<std::string>& sql);

// Loads all of `files` in one commit, and prints its version as the last line.
int RunLoad(const std::string& dsn, const std::string& table, const std::vector<std::filesystem::path>& files,
            const std::optional<std::string>& request_id, const std::map<std::string, std::string>& copy_options = {});

}  // namespace varve::cli
