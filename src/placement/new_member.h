#pragma once

#include <string>

#include "base/time.h"
#include "net/address.h"
#include "placement/member.pb.h"

namespace varve::placement {

// What a node that has just started announces. An empty `advertised_host` means the one that it listens on.
inline pb::Member NewMember(pb::Member::Role role, const std::string& name, net::Address listening,
                            const std::string& advertised_host) {
  if (!advertised_host.empty()) listening.host = advertised_host;
  pb::Member member;
  member.set_role(role);
  member.set_name(name);
  member.set_address(listening.ToString());
  member.set_incarnation(WallNow().time_since_epoch().count());
  return member;
}

// Tells a process from all others. Its incarnation does not, since two nodes can start in the same microsecond.
inline uint64_t UniqueIncarnation(const pb::Member& member) {
  constexpr uint64_t kSpread = 0x9e3779b97f4a7c15;
  uint64_t of_name = 0;
  for (const unsigned char letter : member.name()) of_name = (of_name + letter) * kSpread;
  return member.incarnation() + of_name;
}

}  // namespace varve::placement
