#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/time.h"
#include "cluster/local_config.h"
#include "cluster/roles.h"
#include "net/address.h"

// Flags that several commands share. `up` and `host` declare the flags of the nodes that they start, which checks and
// documents them, and pass on the text that was given.
namespace varve::cli {

CLI::Option* AddAddress(CLI::App& command, const std::string& flag, net::Address& address, const std::string& help);

void AddProcessFlags(CLI::App& command, cluster::ProcessOptions& options);
void AddClusterFlags(CLI::App& command, cluster::ClusterOptions& options);
// The part of those that names the store.
void AddStoreFlags(CLI::App& command, cluster::ClusterOptions& options);
void AddAdvertiseFlag(CLI::App& command, std::string& host);
void AddTakeOverFlags(CLI::App& command, bool& take_over, bool& old_replicas_stopped);

// Each adds a group of flags, and returns it.
CLI::App* AddStandinTuning(CLI::App& command, store::standin::Options& options);
CLI::App* AddMetaTuning(CLI::App& command, meta::ServiceOptions& options);
CLI::App* AddCoordinatorTuning(CLI::App& command, coordinator::NodeOptions& options);
CLI::App* AddWorkerTuning(CLI::App& command, worker::NodeOptions& options);

// Those of the group that the command line had.
cluster::Flags GivenFlags(const CLI::App& group);

}  // namespace varve::cli
