#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "cli/flags.h"
#include "cluster/local_cluster.h"
#include "cluster/secrets.h"
#include "meta/backup.h"

namespace varve::cli {
namespace {

// A place in an object store, by default in that of the other end of the copy.
struct Place {
  void AddFlags(CLI::App& command, const std::string& flag, const std::string& help) {
    command.add_option(flag, location, help)->required()->type_name("s3://BUCKET/PREFIX");
    command.add_option(flag + "-endpoint", endpoint, "Its server, if it is another")->type_name("URL");
    command.add_option(flag + "-region", region, "Its region, likewise");
    command.add_option(flag + "-keys-file", keys_file, "Its keys, likewise")->type_name("FILE");
  }

  std::shared_ptr<store::ObjectStore> OpenBackup(cluster::ClusterOptions other) const {
    other.store.location = fmt::format("{}/{}", absl::StripSuffix(location, "/"), meta::kBackupFolder);
    other.store.endpoint = endpoint.value_or(other.store.endpoint);
    other.store.region = region.value_or(other.store.region);
    other.store_keys_file = keys_file.value_or(other.store_keys_file);
    return cluster::OpenStore(other);
  }

  std::string location;
  std::optional<std::string> endpoint;
  std::optional<std::string> region;
  std::optional<std::filesystem::path> keys_file;
};

struct Arguments {
  std::filesystem::path dir;
  cluster::ClusterOptions cluster;
  Place backup;
};

void Report(const meta::Copied& copied) {
  fmt::print("{} table files, {} MB, of version\n{}\n", copied.files, copied.bytes >> 20, copied.version);
}

void AddBackup(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *program.add_subcommand("backup", "Copy the newest version to another prefix")->group("Backups");
  CLI::Option* dir =
      command.add_option("--dir", arguments->dir, "The folder of a cluster on this host")->type_name("DIR");
  CLI::App* elsewhere = command.add_option_group("Any other cluster");
  AddClusterFlags(*elsewhere, arguments->cluster);
  elsewhere->excludes(dir);
  arguments->backup.AddFlags(command, "--to", "Where the backup goes");
  command.callback([arguments] {
    spdlog::set_level(spdlog::level::off);
    const cluster::ClusterOptions options =
        arguments->dir.empty() ? arguments->cluster : cluster::LocalCluster(cluster::Site(arguments->dir)).Options();
    const auto database = cluster::OpenStore(options);
    meta::Client client({meta::kBackupHolder, options.replicas, cluster::ReadClusterSecret(options.secret_file)},
                        database);
    Report(meta::BackUp(client, *database, *arguments->backup.OpenBackup(options)));
  });
}

void AddRestore(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *program.add_subcommand("restore", "Make a new database from a backup")->group("Backups");
  arguments->backup.AddFlags(command, "--from", "Where the backup is");
  AddStoreFlags(command, arguments->cluster);
  command.callback([arguments] {
    Report(meta::Restore(*arguments->backup.OpenBackup(arguments->cluster), *cluster::OpenStore(arguments->cluster)));
  });
}

}  // namespace

void AddBackupCommands(CLI::App& program) {
  AddBackup(program);
  AddRestore(program);
}

}  // namespace varve::cli
