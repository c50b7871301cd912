#include <fmt/format.h>

#include <functional>
#include <memory>

#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/status.h"
#include "cli/up.h"
#include "cluster/local_cluster.h"

namespace varve::cli {
namespace {

using cluster::LocalCluster;

constexpr const char* kGroup = "A cluster on this host";

// `run` is given the folder that --dir names.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& help,
                     std::function<void(const cluster::Site&)> run) {
  const auto dir = std::make_shared<std::filesystem::path>();
  CLI::App& command = *parent.add_subcommand(name, help)->group(kGroup);
  command.add_option("--dir", *dir, "The cluster's folder")->required()->type_name("DIR");
  command.callback([dir, run = std::move(run)] { run(cluster::Site(*dir)); });
  return command;
}

// The cluster is read again in its turn: an `up` that went first may have changed it.
void Control(const cluster::Site& site, const std::function<void(const LocalCluster&)>& action) {
  const cluster::ControlLock turn(LocalCluster(site).site());
  action(LocalCluster(site));
}

void Down(const cluster::Site& site) {
  if (cluster::HasRunningNodes(site)) {
    const cluster::ControlLock turn(site);
    cluster::StopNodes(site);
    if (!cluster::LocalConfig::Load(site)) return;
  }
  Control(site, &LocalCluster::StopAll);
}

void AddUp(CLI::App& program) {
  struct Arguments {
    cluster::UpRequest request;
    bool detach = false;
    std::map<std::string, const CLI::App*> tuning_by_role;
    // Only to check the values; the nodes get the text.
    store::standin::Options standin;
    meta::ServiceOptions meta;
    coordinator::NodeOptions coordinator;
    worker::NodeOptions worker;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = AddCommand(program, "up", "Start a cluster, or restart it with its data and saved flags",
                                 [arguments](const cluster::Site& site) {
                                   for (const auto& [role, group] : arguments->tuning_by_role) {
                                     arguments->request.flags[role] = GivenFlags(*group);
                                   }
                                   RunUp(site, arguments->request, arguments->detach);
                                 });
  cluster::UpRequest& request = arguments->request;
  const cluster::LocalConfig defaults;
  command.add_option("--workers", request.workers, "The size of the warehouse main")
      ->check(CLI::Range(uint32_t{1}, cluster::kMaxLocalWorkers))
      ->default_str(std::to_string(defaults.initial_workers));
  command.add_option("--coordinators", request.coordinators, "How many take SQL connections")
      ->check(CLI::Range(uint32_t{1}, cluster::kMaxLocalCoordinators))
      ->default_str(std::to_string(defaults.coordinators));
  command.add_option("--port", request.port, "Coordinators listen on it and the next ones; 0 picks free ports")
      ->capture_default_str();
  command.add_flag("--detach", arguments->detach, "Return once the cluster is ready, and leave it running");

  CLI::App& external = *command.add_option_group(
      "External store", "Its keys come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN");
  external.add_option("--store", request.store_location, "Where the database lives [default: a stand-in under DIR]")
      ->type_name("s3://BUCKET/PREFIX");
  external.add_option("--store-endpoint", request.store_endpoint, "The object store's server")->type_name("URL");
  external.add_option("--store-region", request.store_region, "The region to sign requests for")
      ->default_str(defaults.store_region);
  AddTakeOverFlags(external, request.take_over, request.old_replicas_stopped);

  arguments->tuning_by_role = {{"store", AddStandinTuning(command, arguments->standin)},
                               {"meta", AddMetaTuning(command, arguments->meta)},
                               {"coordinator", AddCoordinatorTuning(command, arguments->coordinator)},
                               {"host", AddWorkerTuning(command, arguments->worker)}};
}

void AddStatus(CLI::App& program) {
  const auto json = std::make_shared<bool>();
  AddCommand(program, "status", "List the nodes and the connection strings", [json](const cluster::Site& site) {
    const LocalCluster cluster(site);
    fmt::print("{}", *json ? StatusAsJson(cluster) : StatusAsText(cluster));
  }).add_flag("--json", *json, "For programs");
}

void AddNodeAction(CLI::App& node, const std::string& verb, const std::string& help,
                   void (LocalCluster::*action)(const std::string&) const) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command = AddCommand(
      node, verb, help, [name, action](const cluster::Site& site) { Control(site, std::bind_back(action, *name)); });
  command.add_option("NAME", *name, "As in varve status")->required();
}

}  // namespace

void AddClusterCommands(CLI::App& program) {
  AddUp(program);
  AddCommand(program, "down", "Stop every node; the data stays", Down);
  AddStatus(program);
  CLI::App& node = *program.add_subcommand("node", "Start or stop one node")->group(kGroup)->require_subcommand(1);
  AddNodeAction(node, "start", "Start a node, unless it runs", &LocalCluster::StartNode);
  AddNodeAction(node, "stop", "Stop a node until node start or up", &LocalCluster::StopNode);
}

}  // namespace varve::cli
