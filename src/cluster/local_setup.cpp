#include "cluster/local_setup.h"

#include <algorithm>
#include <limits>

#include "base/error.h"
#include "cluster/secrets.h"
#include "store/keys_left.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStoreCheckLimit = 10s;

// A store that only takes no writes for now passes, since reads go on there.
void RequireUsable(store::ObjectStore& store) {
  store.List("", "", 1);
  try {
    store.Delete({"meta/never-written"});
  } catch (const store::KeysLeft&) {
    return;
  } catch (const Error& error) {
    if (error.code() != sqlstate::kIoError) return;
    throw error.Reworded("Varve needs a store that supports DeleteObjects, and {}", error.what());
  }
}

}  // namespace

LocalSetup::LocalSetup(Site site, const UpRequest& request)
    : site_(std::move(site)), saved_(LocalConfig::Load(site_)), config_(saved_.value_or(LocalConfig())) {
  if (!saved_ && request.workers) config_.initial_workers = *request.workers;
  config_.coordinators = request.coordinators.value_or(config_.coordinators);
  for (const auto& [role, flags] : request.flags) {
    for (const auto& [flag, value] : flags) config_.flags[role][flag] = value;
  }
  ChooseStore(request);
  ChoosePorts(request.port);
}

void LocalSetup::ChooseStore(const UpRequest& request) {
  config_.store_location = request.store_location.value_or(config_.store_location);
  while (config_.store_location.ends_with('/')) config_.store_location.pop_back();
  if (saved_ && config_.store_location != saved_->store_location) {
    throw Error(sqlstate::kInvalidParameter,
                "the data of the cluster in {} is in {}; use another --dir for another store", site_.root().string(),
                saved_->uses_standin() ? "its stand-in store" : saved_->store_location);
  }
  if (config_.uses_standin()) {
    if (request.store_endpoint || request.store_region) {
      throw Error(sqlstate::kInvalidParameter, "--store-endpoint and --store-region go with --store");
    }
    if (!fs::exists(SecretFiles(site_).store_keys)) new_keys_ = store::Credentials{"varve", NewSecret()};
    return;
  }

  config_.store_endpoint = request.store_endpoint.value_or(config_.store_endpoint);
  config_.store_region = request.store_region.value_or(config_.store_region);
  if (config_.store_endpoint.empty()) throw Error(sqlstate::kInvalidParameter, "--store needs --store-endpoint");
  store::S3Options options = config_.StoreOptions();
  const fs::path saved_keys = saved_ ? SecretFiles(site_).store_keys : fs::path();
  const std::optional<store::Credentials> given = StoreKeysFromEnvironment();
  options.credentials = given ? *given : ReadStoreKeys(saved_keys);
  if (given && (!saved_ || !AgreesWithEnvironment(saved_keys))) new_keys_ = given;
  // Nodes would wait for an unusable store for ever.
  options.give_up_after = kStoreCheckLimit;
  RequireUsable(*store::OpenS3(options));
}

void LocalSetup::ChoosePorts(uint16_t sql_port) {
  if (!saved_) {
    ports_.emplace(LocalConfig::kInternalPorts + config_.coordinators);
    config_.first_internal_port = ports_->first();
    config_.first_sql_port = ports_->first() + LocalConfig::kInternalPorts;
  }
  if (sql_port != 0) config_.first_sql_port = sql_port;
  if (config_.first_sql_port + config_.coordinators - 1 > std::numeric_limits<uint16_t>::max()) {
    throw Error(sqlstate::kInvalidParameter, "{} coordinators need ports past 65535", config_.coordinators);
  }
  const auto ours = saved_ ? saved_->SqlAddresses() : std::vector<net::Address>();
  for (const net::Address& address : config_.SqlAddresses()) {
    if (!std::ranges::contains(ours, address) && !CanListen(address.port)) {
      throw Error(sqlstate::kConnectionFailure, "cannot use port {}; choose another --port", address.port);
    }
  }
}

bool LocalSetup::changes_nodes() const {
  return saved_ && (config_ != *saved_ || new_keys_ || !fs::exists(SecretFiles(site_).cluster_secret));
}

void LocalSetup::Save() const {
  const SecretFiles secrets(site_);
  fs::create_directories(secrets.dir);
  fs::permissions(secrets.dir, fs::perms::owner_all);
  for (const fs::path& file : {secrets.cluster_secret, secrets.admin_password}) {
    if (!fs::exists(file)) ReplaceFile(file, NewSecret() + "\n");
  }
  const bool has_role = !config_.uses_standin() && WriteStoreRole(secrets.store_keys);
  if (new_keys_ && !has_role) WriteStoreKeys(secrets.store_keys, *new_keys_);
  config_.Save(site_);
}

}  // namespace varve::cluster
