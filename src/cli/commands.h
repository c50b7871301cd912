#pragma once

#include <CLI/CLI.hpp>

// Each command does its work in its callback, and throws on failure.
namespace varve::cli {

// up, down, status, node
void AddClusterCommands(CLI::App& program);
// sql, load
void AddClientCommands(CLI::App& program);
// backup, restore
void AddBackupCommands(CLI::App& program);
// store, meta, coordinator, worker, host
void AddNodeCommands(CLI::App& program);

}  // namespace varve::cli
