#include "catalog/tables/warehouses.h"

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

// A bound that is not named gives way to the one that is, and the size to both.
void Resize(pb::Warehouse& warehouse, const pb::Warehouse& wanted) {
  const bool scales = wanted.has_min_size() || wanted.has_max_size();
  if (wanted.has_size() || !scales) warehouse.set_size(CheckedSize(wanted.size()));
  uint32_t min = scales && warehouse.has_min_size() ? warehouse.min_size() : warehouse.size();
  uint32_t max = scales && warehouse.has_max_size() ? warehouse.max_size() : warehouse.size();
  if (wanted.has_min_size()) min = CheckedSize(wanted.min_size());
  max = wanted.has_max_size() ? CheckedSize(wanted.max_size()) : std::max(min, max);
  if (!wanted.has_min_size()) min = std::min(min, max);
  if (min > max || (wanted.has_size() && (wanted.size() < min || wanted.size() > max))) {
    throw Error(sqlstate::kInvalidParameter, "a warehouse needs MIN_SIZE <= SIZE <= MAX_SIZE");
  }
  warehouse.set_size(std::clamp(warehouse.size(), min, max));
  warehouse.clear_min_size();
  warehouse.clear_max_size();
  if (min == max) return;
  warehouse.set_min_size(min);
  warehouse.set_max_size(max);
}

void Configure(pb::Warehouse& warehouse, const pb::Warehouse& wanted) {
  const bool names_size = wanted.has_size() || wanted.has_min_size() || wanted.has_max_size();
  if (names_size || !wanted.has_suspend_after_us()) Resize(warehouse, wanted);
  if (wanted.has_suspend_after_us()) warehouse.set_suspend_after_us(wanted.suspend_after_us());
}

void Resume(pb::Warehouse& warehouse) {
  if (warehouse.size() == 0) warehouse.set_size(warehouse.size_when_resumed());
  warehouse.clear_size_when_resumed();
}

void Alter(pb::Warehouse& warehouse, const pb::Warehouse& wanted) {
  const bool is_current = wanted.revision() == warehouse.revision();
  if (!wanted.has_revision()) {
    Resume(warehouse);
    Configure(warehouse, wanted);
  } else if (is_current && warehouse.size() == 0) {
    Resume(warehouse);
  } else if (is_current && wanted.size() == 0 && warehouse.suspend_after_us() > 0) {
    warehouse.set_size_when_resumed(warehouse.size());
    warehouse.set_size(0);
  } else if (is_current && warehouse.has_max_size()) {
    warehouse.set_size(std::clamp(wanted.size(), warehouse.min_size(), warehouse.max_size()));
  } else {
    throw Error(sqlstate::kWriteConflict, "warehouse \"{}\" has changed meanwhile", warehouse.name());
  }
  warehouse.set_revision(warehouse.revision() + 1);
}

Warehouses::iterator Existing(Warehouses& warehouses, const std::string& name) {
  const auto found = std::ranges::find(warehouses, Lowercase(name), &pb::Warehouse::name);
  if (found == warehouses.end()) throw Error(sqlstate::kUndefinedObject, "warehouse \"{}\" does not exist", name);
  return found;
}

void Create(Warehouses& warehouses, const pb::Warehouse& wanted) {
  pb::Warehouse warehouse;
  warehouse.set_name(Lowercase(wanted.name()));
  warehouse.set_size(1);
  CheckName(warehouse.name());
  Configure(warehouse, wanted);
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
    Alter(*Existing(warehouses, wanted.name()), wanted);
  } else if (operation.has_drop_warehouse()) {
    Drop(warehouses, operation.drop_warehouse().name());
  } else {
    return false;
  }
  return true;
}

}  // namespace varve::catalog
