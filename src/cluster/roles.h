#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/monitor.h"
#include "cluster/sizing.h"
#include "cluster/supervisor.h"
#include "coordinator/node.h"
#include "meta/service.h"
#include "store/s3_client.h"
#include "store/standin/server.h"
#include "worker/node.h"

// Each Run function is the whole life of a process: it completes the role's options, serves until a stop signal, and
// throws if the node cannot run.
namespace varve::cluster {

struct ProcessOptions {
  std::filesystem::path dir;
  std::filesystem::path lock_file;  // By default in `dir`.
  bool quiet = false;               // Log only to `dir`, not to stderr as well.
  MonitorOptions monitor;
};

// How a node reaches the rest of its cluster.
struct ClusterOptions {
  std::vector<net::Address> replicas;
  std::filesystem::path secret_file;
  store::S3Options store;
  std::filesystem::path store_keys_file;  // Without it, the keys come from the environment.
};

std::shared_ptr<store::ObjectStore> OpenStore(const ClusterOptions& cluster);

struct StoreRole {
  ProcessOptions process;
  store::standin::Options server;
  std::filesystem::path keys_file;
  bool unencrypted = false;
};

struct MetaRole {
  ProcessOptions process;
  ClusterOptions cluster;
  meta::ServiceOptions service;
  net::Address listen;  // Without a port, its place in the list of replicas.
};

// In both, a size of 0 asks for the default.
struct CoordinatorRole {
  ProcessOptions process;
  ClusterOptions cluster;
  coordinator::NodeOptions node;
  std::filesystem::path admin_password_file;
  std::filesystem::path tls_certificate_file;
  std::filesystem::path tls_key_file;
  size_t coordinators_on_host = 1;
};

struct WorkerRole {
  ProcessOptions process;
  ClusterOptions cluster;
  worker::NodeOptions node{.threads = 0};
  size_t workers_on_host = 1;
};

struct HostRole {
  ProcessOptions process;
  WorkerRole workers;  // Checked here, so that a mistake stops the host instead of each of its workers.
  SupervisorOptions supervisor;
};

void Run(StoreRole role);
void Run(MetaRole role);
void Run(CoordinatorRole role);
void Run(WorkerRole role);
void Run(HostRole role);

}  // namespace varve::cluster
