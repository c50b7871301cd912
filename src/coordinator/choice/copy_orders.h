#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "coordinator/choice/sample.h"

namespace varve::coordinator {

// Tells how much of some sorted rows each sample must read, and proposes the orders of sorted copies.
//
// An order may have several keys, so that one copy serves several kinds of user. Sorted by 12 departments and then by
// supplier, a department's rows are one piece of each part, and a supplier's are at most 12.
class CopyOrders {
 public:
  using Order = std::vector<sql::pb::Attribute>;

  struct Reading {
    double share = 1;           // Of the rows that the sample spans.
    bool is_one_piece = false;  // Of each part. One worker then reads them all.
  };
  using Readings = std::vector<Reading>;  // For each sample.

  explicit CopyOrders(std::span<const Sample> samples) : samples_(samples) {}

  Readings ReadingsIn(const Order& order) const;
  // Each attribute that is filtered or lies on the way to one, and the longer orders that spare clearly more than their
  // parts. `gain_of` tells what the samples gain by these readings.
  std::vector<Order> Propose(const std::function<bool(const sql::pb::Attribute&)>& can_sort_by,
                             const std::function<double(const Readings&)>& gain_of) const;

 private:
  // What one sample's filters leave of one key.
  struct Passing {
    double share = 1;
    double values = 0;
  };
  const std::vector<Passing>& PassingOf(const sql::pb::Attribute& key) const;

  const std::span<const Sample> samples_;
  mutable std::map<std::string, std::vector<Passing>> passing_;  // By the key's bytes.
};

}  // namespace varve::coordinator
