#include "coordinator/lake/objects_in_place.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/bounded_map.h"
#include "base/crypto.h"
#include "catalog/tables/definition.h"
#include "coordinator/lake/iceberg_listing.h"
#include "coordinator/lake/shares.h"
#include "exec/write/store_input.h"
#include "load/iceberg/schema.h"

namespace varve::coordinator {
namespace {

using catalog::pb::Column;
using Kind = pgtypes::CopyFormat::Kind;

constexpr size_t kMostObjects = 100'000;
// Small shares let a LIMIT end early, and idle workers take over.
constexpr size_t kLanes = 256;
constexpr uint64_t kLeastShareBytes = 2 << 20;
constexpr uint64_t kMostShareBytes = 32 << 20;
constexpr size_t kMostSampledObjects = 100;
constexpr uint64_t kMostSampledBytes = 32 << 20;
constexpr size_t kBytesForColumns = 4 << 20;
constexpr uint64_t kBytesPerParquetValue = 2;
constexpr uint64_t kBytesPerTextValue = 8;

bool IsSampledWhole(const Listing& listing) {
  const size_t count = std::ranges::count_if(listing.objects, &store::ObjectInfo::bytes);
  return count <= 2 || (count <= kMostSampledObjects && listing.bytes() <= kMostSampledBytes);
}

// The last object is mostly the newest, and has the columns that were added over time.
std::vector<store::ObjectInfo> SampleOf(const Listing& listing) {
  auto sample = listing.objects | std::views::filter(&store::ObjectInfo::bytes) | std::ranges::to<std::vector>();
  if (sample.empty()) throw Error(sqlstate::kBadFile, "all objects of {} are empty", listing.pattern.ToString());
  if (!IsSampledWhole(listing)) sample.erase(sample.begin() + 1, sample.end() - 1);
  return sample;
}

// A code such as 007 in an object outside the sample would silently become the number 7.
[[noreturn]] void RefuseGuess(const sql::ListedObjects& listed) {
  const auto quoted = [](const std::string& text) { return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'"; };
  const auto stated = [&](const Column& column) { return quoted(column.name()) + ": " + quoted(column.type()); };
  throw Error(sqlstate::kInvalidParameter,
              "{} is too large to find its columns' types, so state them; its first and last objects suggest "
              "columns => {{{}}}",
              listed.location, fmt::join(listed.columns | std::views::transform(stated), ", "));
}

uint64_t EstimateRows(const Listing& listing, Kind kind, size_t columns) {
  if (!listing.snapshot) {
    return 1 + listing.bytes() / columns / (kind == Kind::kParquet ? kBytesPerParquetValue : kBytesPerTextValue);
  }
  uint64_t rows = 0;
  for (const load::iceberg::pb::Entry& file : listing.snapshot->data()) rows += file.rows();
  return rows;
}

}  // namespace

size_t ObjectsInPlace::List(const sql::ObjectRequest& request) {
  const std::lock_guard lock(mutex_);
  for (const auto& [number, known] : listed_ | std::views::keys | std::views::enumerate) {
    if (known.location == request.location && known.format == request.format &&
        std::ranges::equal(known.columns, request.columns, catalog::SameColumn))
      return number;
  }
  const Listing listing = ListFor(request);
  const exec::pb::StoreInput how = exec::StoreInputOf({.format = request.format, .time_zone = time_zone_});
  auto listed = std::make_shared<sql::ListedObjects>(request.location, request.columns);
  if (listed->columns.empty()) listed->columns = FindColumns(listing, how);
  if (listed->columns.empty()) throw Error(sqlstate::kBadFile, "{} has no columns", request.location);
  if (request.columns.empty() && request.format.kind == Kind::kCsv && !IsSampledWhole(listing)) RefuseGuess(*listed);
  listed->estimated_rows = EstimateRows(listing, request.format.kind, listed->columns.size());
  for (const Share share : CutIntoShares(listing, kLanes, kLeastShareBytes, kMostShareBytes)) {
    exec::pb::StoreInput input = how;
    AddObjects(input, listing, share);
    listed->shares.emplace_back(UnitOf(share)).set_objects(input.SerializeAsString());
  }
  listed_.emplace_back(request, std::move(listed));
  return listed_.size() - 1;
}

std::shared_ptr<const sql::ListedObjects> ObjectsInPlace::Get(size_t number) {
  const std::lock_guard lock(mutex_);
  return listed_.at(number).second;
}

Listing ObjectsInPlace::ListFor(const sql::ObjectRequest& request) const {
  const Kind kind = request.format.kind;
  Listing listing = kind == Kind::kIceberg ? ListIcebergTable(locations_(), request.location, *cancel_)
                                           : locations_().List(request.location, *cancel_, kind == Kind::kParquet);
  listing.RefuseUncommittedParts(*cancel_);
  if (listing.objects.size() > kMostObjects)
    throw Error(sqlstate::kLimitExceeded, "a query reads at most {} objects of one location", kMostObjects);
  return listing;
}

std::vector<Column> ObjectsInPlace::FindColumns(const Listing& listing, exec::pb::StoreInput input) const {
  if (listing.snapshot) return load::iceberg::ColumnsOf(listing.snapshot->schema());
  // The key has the objects' ETags, and only a user who may list them comes here.
  static BoundedMap<std::string, std::vector<Column>> found(kBytesForColumns);
  AddObjects(input, listing, SampleOf(listing));
  const std::string key = Sha256(input.SerializeAsString());
  if (const auto known = found.Find(key)) return *known;

  const ScratchPool::Loan dir(services_.spool_folders);
  const auto [files, options] = exec::FetchForQuery(input, *listing.bucket, dir.path(), *cancel_);
  std::vector<Column> columns = services_.loader.InferColumns(files, *cancel_, options);
  size_t bytes = key.size();
  for (const Column& column : columns) bytes += column.SpaceUsedLong();
  found.Insert(key, std::make_shared<std::vector<Column>>(columns), bytes);
  return columns;
}

}  // namespace varve::coordinator
