#include "catalog/warehouses.h"

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "catalog/ids.h"
#include "catalog/limits.h"

namespace varve::catalog {
namespace {

using Warehouses = std::vector<pb::Warehouse>;

constexpr std::string_view kInvalidName = "42602";

// The name becomes part of workers' names and folders.
void CheckName(const std::string& name) {
  if (name.empty() || name.size() > kMaxWarehouseNameBytes || name.front() < 'a' ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) {
    throw Error(kInvalidName, "a warehouse name is a letter and then letters, digits or underscores, at most {} in all",
                kMaxWarehouseNameBytes);
  }
}

uint32_t CheckedSize(uint32_t size) {
  if (size >= 1 && size <= kMaxWarehouseSize) return size;
  throw Error(size == 0 ? sqlstate::kInvalidParameter : sqlstate::kLimitExceeded,
              "a warehouse's size must be from 1 to {}", kMaxWarehouseSize);
}

Warehouses::iterator Existing(Warehouses& warehouses, const std::string& name) {
  const auto found = std::ranges::find(warehouses, Lowercase(name), &pb::Warehouse::name);
  if (found == warehouses.end()) throw Error(sqlstate::kUndefinedObject, "warehouse \"{}\" does not exist", name);
  return found;
}

void Create(Warehouses& warehouses, pb::Warehouse warehouse) {
  warehouse.set_name(Lowercase(warehouse.name()));
  CheckName(warehouse.name());
  CheckedSize(warehouse.size());
  const auto place = std::ranges::lower_bound(warehouses, warehouse.name(), {}, &pb::Warehouse::name);
  if (place != warehouses.end() && place->name() == warehouse.name()) {
    throw Error(sqlstate::kDuplicateObject, "warehouse \"{}\" already exists", warehouse.name());
  }
  if (warehouses.size() >= kMaxWarehouses) {
    throw Error(sqlstate::kLimitExceeded, "there may be at most {} warehouses", kMaxWarehouses);
  }
  warehouses.insert(place, std::move(warehouse));
}

void Drop(Warehouses& warehouses, const std::string& name) {
  if (Lowercase(name) == kDefaultWarehouse) {
    throw Error(sqlstate::kNotAllowed, "the default warehouse \"{}\" cannot be dropped", kDefaultWarehouse);
  }
  warehouses.erase(Existing(warehouses, name));
}

}  // namespace

bool ChangeWarehouses(Warehouses& warehouses, const pb::Operation& operation) {
  if (operation.has_create_warehouse()) {
    Create(warehouses, operation.create_warehouse());
  } else if (const auto& wanted = operation.alter_warehouse(); operation.has_alter_warehouse()) {
    Existing(warehouses, wanted.name())->set_size(CheckedSize(wanted.size()));
  } else if (operation.has_drop_warehouse()) {
    Drop(warehouses, operation.drop_warehouse().name());
  } else {
    return false;
  }
  return true;
}

}  // namespace varve::catalog
