#include <fmt/format.h>

#include <boost/asio/ip/host_name.hpp>
#include <memory>

#include "base/hash.h"
#include "catalog/ids.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cluster/roles.h"

namespace varve::cli {
namespace {

constexpr uint16_t kDefaultSqlPort = 5432;
const CLI::Range kPerHostCount(uint32_t{1}, cluster::kMaxLocalWorkers);

// The command runs `role` once its flags have filled it in.
template <typename Role>
std::pair<CLI::App&, Role&> AddRole(CLI::App& program, const std::string& name, const std::string& help) {
  const auto role = std::make_shared<Role>();
  CLI::App& command = *program.add_subcommand(name, help)->group("One node, for systemd, Kubernetes or another host");
  AddProcessFlags(command, role->process);
  command.callback([role] { cluster::Run(*role); });
  return {command, *role};
}

void AddNodeAddress(CLI::App& command, net::Address& listen, std::string& advertised_host) {
  AddAddress(command, "--listen", listen, "Where other nodes connect; port 0 is any free one")
      ->default_str(listen.ToString());
  AddAdvertiseFlag(command, advertised_host);
}

void AddStore(CLI::App& program) {
  auto [command, role] = AddRole<cluster::StoreRole>(program, "store", "Run the stand-in object store");
  AddAddress(command, "--listen", role.server.listen, "Where it serves S3, over plain HTTP")->required();
  command.add_flag("--unencrypted", role.unencrypted,
                   "Allow --listen beyond loopback, where whoever sees the traffic sees all tables");
  command
      .add_option("--store-keys-file", role.keys_file,
                  "Lines that set the AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY that it accepts "
                  "[default: those environment variables]")
      ->type_name("FILE");
  AddStandinTuning(command, role.server);
}

void AddMeta(CLI::App& program) {
  auto [command, role] = AddRole<cluster::MetaRole>(program, "meta", "Run a metadata replica");
  AddClusterFlags(command, role.cluster);
  command.add_option("--index", role.service.index, "This replica's place in --replicas, from 0")->required();
  AddAddress(command, "--listen", role.listen, "Where to bind [default: its address in --replicas]");
  command
      .add_option("--initial-workers", role.service.initial_warehouse_size, "The size of a new database's warehouse")
      ->capture_default_str();
  AddTakeOverFlags(command, role.service.take_over, role.service.old_replicas_stopped);
  AddMetaTuning(command, role.service);
}

void AddCoordinator(CLI::App& program) {
  auto [command, role] = AddRole<cluster::CoordinatorRole>(program, "coordinator", "Run a coordinator");
  AddClusterFlags(command, role.cluster);
  command.add_option("--name", role.node.name, "Unique in the cluster")->required();
  role.node.sql_listen.port = kDefaultSqlPort;
  AddAddress(command, "--sql-listen", role.node.sql_listen, "Where PostgreSQL clients connect")
      ->default_str(role.node.sql_listen.ToString());
  AddNodeAddress(command, role.node.listen, role.node.advertised_host);
  command.add_option("--admin-password-file", role.admin_password_file, "Holds the password of the user varve")
      ->required()
      ->type_name("FILE");
  CLI::Option* certificate = command
                                 .add_option("--tls-cert-file", role.tls_certificate_file,
                                             "The certificate for clients, in PEM; it may be renewed [default: none on "
                                             "loopback, and otherwise self-signed]")
                                 ->type_name("FILE");
  certificate->needs(command.add_option("--tls-key-file", role.tls_key_file, "Its private key")
                         ->type_name("FILE")
                         ->needs(certificate));
  command.add_option("--coordinators-on-host", role.coordinators_on_host, "How many share this host, for the defaults")
      ->check(kPerHostCount)
      ->capture_default_str();
  AddCoordinatorTuning(command, role.node);
}

void AddWorker(CLI::App& program) {
  auto [command, role] = AddRole<cluster::WorkerRole>(program, "worker", "Run a worker");
  AddClusterFlags(command, role.cluster);
  command.add_option("--name", role.node.name, "Unique in the cluster; it decides which files the worker owns")
      ->required();
  command.add_option("--warehouse", role.node.warehouse, "The warehouse that it joins")
      ->default_val(catalog::kDefaultWarehouse);
  AddNodeAddress(command, role.node.listen, role.node.advertised_host);
  command.add_option("--workers-on-host", role.workers_on_host, "How many share this host, for the defaults")
      ->check(kPerHostCount)
      ->capture_default_str();
  AddWorkerTuning(command, role.node);
}

void AddHost(CLI::App& program) {
  auto [command, role] =
      AddRole<cluster::HostRole>(program, "host", "Run the supervisor, which starts and stops this host's workers");
  cluster::SupervisorOptions& options = role.supervisor;
  command.add_option("--worker-slots", options.worker_slots, "The most workers that this host runs")
      ->check(kPerHostCount)
      ->capture_default_str();
  command.add_option("--name", options.name, "Unique in the cluster [default: from the host name and DIR]");
  command.add_option("--workers-dir", options.workers_dir, "Holds the workers' folders [default: DIR]")
      ->type_name("DIR");
  command.add_flag("--alone", options.alone,
                   "No other host runs workers: start them at once, sized by their number instead of by the slots");

  CLI::App* shared = command.add_option_group("Cluster");
  AddClusterFlags(*shared, role.workers.cluster);
  AddAdvertiseFlag(*shared, role.workers.node.advertised_host);
  const CLI::App* tuning = AddWorkerTuning(command, role.workers.node);
  net::Address& listen = role.workers.node.listen;
  command.add_option("--listen", listen.host, "Where workers listen, each on any free port")
      ->type_name("HOST")
      ->capture_default_str();

  command.parse_complete_callback([&role, &options, &listen, shared, tuning] {
    cluster::Flags flags = GivenFlags(*shared);
    flags.merge(GivenFlags(*tuning));
    flags["--listen"] = listen.ToString();
    const cluster::MonitorOptions& monitor = role.process.monitor;
    flags["--metrics-listen"] = net::Address{monitor.listen.host}.ToString();
    if (!monitor.token_file.empty()) flags["--metrics-token-file"] = monitor.token_file;
    options.worker_flags = cluster::ToArguments(flags);
    if (options.name.empty()) {
      const uint64_t folder = HashBytes(std::filesystem::absolute(role.process.dir).string());
      options.name = fmt::format("host-{}-{:08x}", boost::asio::ip::host_name(), static_cast<uint32_t>(folder));
    }
  });
}

}  // namespace

void AddNodeCommands(CLI::App& program) {
  AddStore(program);
  AddMeta(program);
  AddCoordinator(program);
  AddWorker(program);
  AddHost(program);
}

}  // namespace varve::cli
