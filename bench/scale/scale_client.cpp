// Usage: scale_client CLUSTER_DIR
// Joins a local cluster's metadata service as a coordinator does. Each line of input is a request, answered with a line
// of JSON:
//   fill FIRST END FILES WRITERS   commits the synthetic files [FIRST, END) to `sales`, FILES in each commit
//   prune FIRST END KEPT COUNT     times COUNT queries that each keep KEPT of those files, at the current or a past
//   version

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "cluster/local_config.h"
#include "cluster/secrets.h"
#include "meta/client.h"
#include "placement/rendezvous.h"
#include "synthetic_files.h"

namespace varve::bench {
namespace {

constexpr const char* kName = "scale-client";
constexpr size_t kWorkers = 512;

class ScaleClient {
 public:
  ScaleClient(const cluster::LocalConfig& config, const cluster::SecretFiles& secrets)
      : client_({kName, config.Replicas(), cluster::ReadClusterSecret(secrets.cluster_secret)},
                OpenStore(config, secrets)) {}

  nlohmann::json Fill(uint64_t next, uint64_t end, uint64_t files_per_commit, size_t writers) {
    const catalog::TableId table = Sales(*Pin())->definition().id;
    const catalog::Version base = Pin()->version();
    // The IDs that follow this one under the lease are taken without a read round for each.
    if (last_file_ == 0) last_file_ = client_.BeginUpload()->NewFileId();
    std::mutex mutex;
    const auto next_write = [&] {
      const std::lock_guard lock(mutex);
      catalog::pb::Write write;
      if (next == end) return write;
      write.set_base_version(base);
      write.set_user_name("admin");
      write.set_request_id(fmt::format("load-{}", next));
      write.set_request_digest(std::string(32, 'd'));
      catalog::pb::Operation& load = *write.add_operations();
      load.set_label("LOAD");
      load.mutable_table()->set_name("sales");
      load.mutable_table()->set_id(table);
      for (const uint64_t last = std::min(end, next + files_per_commit); next < last; ++next) {
        *load.mutable_append()->add_files() = SyntheticFile(++last_file_, next);
      }
      return write;
    };
    std::vector<std::jthread> threads(writers);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (auto write = next_write(); write.operations_size() > 0; write = next_write())
          client_.Commit(write, never_);
      });
    }
    threads.clear();
    return {{"version", Pin()->version()}};
  }

  nlohmann::json Prune(uint64_t first, uint64_t end, uint64_t kept, size_t count) {
    std::vector<placement::WorkerSeed> workers(kWorkers);
    for (size_t i = 0; i < kWorkers; ++i) workers[i] = placement::SeedOf(fmt::format("worker-main-{}", i));
    std::mt19937_64 random(std::random_device{}());
    std::vector<double> millis;
    while (millis.size() < count) {
      const auto start = std::chrono::steady_clock::now();
      const auto snapshot = Pin();
      const catalog::Version back = millis.size() % 2 == 0 ? 0 : random() % snapshot->version();
      const auto table = snapshot->FindTable({.name = "sales"}, snapshot->version() - back);
      const uint64_t present = std::min(end - first, table ? table->row_count() / kRowsPerFile : 0);
      if (present <= kept) continue;
      const uint64_t low = first + random() % (present - kept);
      const auto files = table->Prune(Between(kOrderId, low * kRowsPerFile, (low + kept) * kRowsPerFile - 1));
      std::vector<size_t> assigned(kWorkers);
      for (const catalog::LiveFile& live : files) ++assigned[placement::Owner(live.file.id(), workers)];
      // Concurrent writers commit slightly out of order, so a past version may lack some of its newest files.
      VARVE_CHECK(std::ranges::fold_left(assigned, size_t{0}, std::plus()) == kept ||
                  (back > 0 && files.size() < kept));
      millis.push_back(std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count());
    }
    return millis;
  }

 private:
  static std::shared_ptr<store::ObjectStore> OpenStore(const cluster::LocalConfig& config,
                                                       const cluster::SecretFiles& secrets) {
    store::S3Options options = config.StoreOptions();
    options.credentials = cluster::ReadStoreKeys(secrets.store_keys);
    return store::OpenS3(std::move(options));
  }

  static std::shared_ptr<const catalog::Table> Sales(catalog::Snapshot& snapshot) {
    return snapshot.FindTable({.name = "sales"}, snapshot.version());
  }

  std::shared_ptr<catalog::Snapshot> Pin() { return client_.Pin(kName, meta::PinScope::kTablesRead, never_); }

  const Cancellation never_;
  meta::Client client_;
  catalog::FileId last_file_ = 0;
};

}  // namespace
}  // namespace varve::bench

int main(int argc, char** argv) {
  using namespace varve;
  VARVE_CHECK(argc == 2);
  spdlog::set_default_logger(spdlog::stderr_logger_mt(bench::kName));
  const cluster::Site site(argv[1]);
  bench::ScaleClient client(cluster::LocalConfig::Load(site).value(), cluster::SecretFiles(site));
  std::string request;
  for (std::array<uint64_t, 4> n{}; std::cin >> request >> n[0] >> n[1] >> n[2] >> n[3];) {
    std::cout << (request == "fill" ? client.Fill(n[0], n[1], n[2], n[3]) : client.Prune(n[0], n[1], n[2], n[3]))
              << '\n'
              << std::flush;
  }
}
