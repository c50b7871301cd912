#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/local_config.h"
#include "cluster/ports.h"

namespace varve::cluster {

// The flags given to `varve up`. What is absent stays as it was saved.
struct UpRequest {
  std::optional<uint32_t> workers;
  std::optional<uint32_t> coordinators;
  uint16_t port = 0;
  std::optional<std::string> store_location;
  std::optional<std::string> store_endpoint;
  std::optional<std::string> store_region;
  std::map<std::string, Flags> flags;
  bool take_over = false;
  bool old_replicas_stopped = false;
};

// The cluster that a request asks for, checked. Nothing is written before Save.
class LocalSetup {
 public:
  LocalSetup(Site site, const UpRequest& request);

  // Whether running nodes would be out of date.
  bool changes_nodes() const;
  void Save() const;

 private:
  void ChooseStore(const UpRequest& request);
  void ChoosePorts(uint16_t sql_port);

  const Site site_;
  const std::optional<LocalConfig> saved_;
  LocalConfig config_;
  std::optional<store::Credentials> new_keys_;
  std::optional<PortReservation> ports_;
};

}  // namespace varve::cluster
