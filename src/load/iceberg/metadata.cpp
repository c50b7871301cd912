#include "load/iceberg/metadata.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "base/in_parallel.h"
#include "base/text.h"
#include "embedded/instance.h"
#include "load/iceberg/compression.h"
#include "load/iceberg/schema.h"
#include "load/iceberg/share.h"

namespace varve::load::iceberg {
namespace {

constexpr int kNewestFormat = 3;
constexpr size_t kManifestsAtOnce = 8;
constexpr std::string_view kGzipMagic = "\x1f\x8b";
enum Status { kExisting, kAdded, kDeleted };

// The fields that are read, by the format's IDs.
const NamesById kListFields = {{500, "manifest_path"},        {502, "partition_spec_id"}, {504, "added_files_count"},
                               {505, "existing_files_count"}, {515, "sequence_number"},   {517, "content"},
                               {519, "key_metadata"}};
const NamesById kManifestFields = {{0, "status"},
                                   {2, "data_file"},
                                   {3, "sequence_number"},
                                   {100, "file_path"},
                                   {101, "file_format"},
                                   {102, "partition"},
                                   {103, "record_count"},
                                   {104, "file_size_in_bytes"},
                                   {125, "lower_bounds"},
                                   {126, "key"},
                                   {127, "value"},
                                   {128, "upper_bounds"},
                                   {129, "key"},
                                   {130, "value"},
                                   {131, "key_metadata"},
                                   {134, "content"},
                                   {135, "equality_ids"},
                                   {143, "referenced_data_file"},
                                   {144, "content_offset"},
                                   {145, "content_size_in_bytes"}};

// Makes any error of `parse` name the file.
template <typename Parse>
auto Parsing(const std::string& path, const Parse& parse) {
  try {
    return parse();
  } catch (const Json::exception& error) {
    const std::string_view what = error.what();
    throw Error(sqlstate::kBadFile, "{} is not valid Iceberg metadata: {:.200?}", path,
                what.substr(what.find(' ') + 1));
  } catch (const duckdb::Exception&) {
    throw Error(sqlstate::kBadFile, "{}: {}", path, embedded::CurrentDuckDbError().what());
  } catch (const Error& error) {
    throw Error(error.code(), "{}: {}", path, error.what());
  }
}

const Json& WithId(const Json& list, const char* name, int64_t id) {
  const Json* found = nullptr;
  for (const Json& item : list) {
    if (item.at(name).get<int64_t>() != id || std::exchange(found, &item) == nullptr) continue;
    throw Error(sqlstate::kBadFile, "the table has {} {} twice", name, id);
  }
  if (found == nullptr) throw Error(sqlstate::kBadFile, "the table has nothing with {} {}", name, id);
  return *found;
}

void RefuseEncrypted(const Json& key) {
  if (!key.is_null()) throw Error(sqlstate::kNotSupported, "encrypted tables are not supported");
}

struct Manifest {
  std::string path;
  int64_t spec_id = 0;
  int64_t sequence = 0;
  bool has_deletes = false;
  std::optional<uint64_t> live_entries;
  std::vector<pb::Entry> entries;
};

// The first format lacks some fields, which a writer may also leave null.
int64_t NumberOrZero(const Json& record, const char* name) {
  const Json& number = Member(record, name);
  return number.is_null() ? 0 : number.get<int64_t>();
}

Manifest ManifestOf(const Json& record) {
  RefuseEncrypted(Member(record, "key_metadata"));
  Manifest manifest{record.at("manifest_path").get<std::string>(), record.at("partition_spec_id").get<int64_t>(),
                    NumberOrZero(record, "sequence_number"), NumberOrZero(record, "content") != 0};
  const Json& added = Member(record, "added_files_count");
  const Json& existing = Member(record, "existing_files_count");
  if (!added.is_null() && !existing.is_null()) manifest.live_entries = added.get<uint64_t>() + existing.get<uint64_t>();
  return manifest;
}

pb::Entry::Content ContentOf(const Json& file) {
  const int64_t content = NumberOrZero(file, "content");
  const std::string format = Lowercase(file.at("file_format").get<std::string>());
  if (content == pb::Entry::POSITION_DELETES && format == "puffin") return pb::Entry::DELETION_VECTOR;
  if (content < 0 || content > pb::Entry::EQUALITY_DELETES)
    throw Error(sqlstate::kBadFile, "a file is of no known kind");
  if (format == "parquet") return static_cast<pb::Entry::Content>(content);
  throw Error(sqlstate::kNotSupported, "it lists a file in the format {:.20?}, and only Parquet is supported", format);
}

void ReadPathBounds(const Json& file, pb::Entry& entry) {
  if (const Json& only = Member(file, "referenced_data_file"); !only.is_null()) {
    entry.set_lowest_path(only.get<std::string>());
    return entry.set_highest_path(entry.lowest_path());
  }
  if (entry.content() == pb::Entry::DELETION_VECTOR) throw Error(sqlstate::kBadFile, "a deletion vector names no file");
  for (const Json& bound : Member(file, "lower_bounds")) {
    if (bound.at("key") == kDeletedPathId) entry.set_lowest_path(BytesOf(bound.at("value")));
  }
  for (const Json& bound : Member(file, "upper_bounds")) {
    if (bound.at("key") == kDeletedPathId) entry.set_highest_path(BytesOf(bound.at("value")));
  }
}

// A metadata file. Thread-safe.
class Table {
 public:
  explicit Table(std::string_view text)
      : json_(ParseJson(Unpack(text.starts_with(kGzipMagic) ? "gzip" : "null", text))) {
    if (const int version = json_.at("format-version").get<int>(); version < 1 || version > kNewestFormat) {
      throw Error(sqlstate::kNotSupported, "format version {} is not supported, only 1 to {}", version, kNewestFormat);
    }
  }

  // Without entries.
  pb::Snapshot Outline() const {
    pb::Snapshot outline;
    *outline.mutable_schema() = ParseSchema(schema());
    if (const Json& text = Member(Member(json_, "properties"), "schema.name-mapping.default"); !text.is_null()) {
      *outline.mutable_name_mapping() = ParseNameMapping(ParseJson(text.get<std::string>()));
    }
    return outline;
  }

  // Nothing for a table that has never had a commit.
  std::optional<std::string> ManifestList() const {
    const Json& id = Member(json_, "current-snapshot-id");
    if (const Json& main = Member(Member(json_, "refs"), "main"); !main.is_null() && main.at("snapshot-id") != id) {
      throw Error(sqlstate::kBadFile, "its current-snapshot-id is not the snapshot of its branch main");
    }
    if (id.is_null() || id == -1) return std::nullopt;
    const Json& snapshot = CurrentSnapshot();
    RefuseEncrypted(Member(snapshot, "key-id"));
    if (snapshot.contains("manifest-list")) return snapshot.at("manifest-list").get<std::string>();
    throw Error(sqlstate::kNotSupported, "a snapshot without a manifest list is not supported");
  }

  // Avro has no mark at its end, so only these totals show that a manifest list was cut between two blocks.
  void RequireFiles(const char* total, size_t found) const {
    const Json& text = Member(Member(CurrentSnapshot(), "summary"), total);
    if (size_t promised = 0;
        text.is_string() && absl::SimpleAtoi(text.get<std::string>(), &promised) && found < promised) {
      throw Error(sqlstate::kBadFile, "its {} is {}, but its manifest list leads to only {}", total, promised, found);
    }
  }

  // As the newest schema that has it says.
  pb::Field PathTo(int32_t id) const {
    if (auto path = FindPath(schema(), id)) return *path;
    const Json& schemas = Member(json_, "schemas");
    for (auto earlier = schemas.rbegin(); earlier != schemas.rend(); ++earlier) {
      if (auto path = FindPath(*earlier, id)) return *path;
    }
    throw Error(sqlstate::kBadFile, "no schema has a plain column with the ID {}", id);
  }

  void ReadManifest(std::string_view file, Manifest& manifest) {
    const Spec spec = SpecOf(manifest.spec_id);
    ReadAvro(file, kManifestFields, [&](const Json& record) {
      const auto status = record.at("status").get<int64_t>();
      if (status < kExisting || status > kDeleted) throw Error(sqlstate::kBadFile, "a file has no known status");
      if (status != kDeleted) manifest.entries.push_back(EntryOf(record, manifest, spec));
    });
    if (manifest.live_entries.value_or(manifest.entries.size()) == manifest.entries.size()) return;
    throw Error(sqlstate::kBadFile, "it does not have as many files as the manifest list says");
  }

 private:
  struct Spec {
    bool divides = false;
    std::vector<std::optional<pb::Field>> identities;  // For each field, the column whose values it has.
    std::vector<std::string> names;                    // And its name in a manifest.
  };

  const Json& CurrentSnapshot() const {
    return WithId(json_.at("snapshots"), "snapshot-id", json_.at("current-snapshot-id").get<int64_t>());
  }

  // The first format had only one schema and one spec.
  const Json& schema() const {
    if (!json_.contains("schemas")) return json_.at("schema");
    return WithId(json_.at("schemas"), "schema-id", json_.at("current-schema-id").get<int64_t>());
  }

  Spec SpecOf(int64_t id) const {
    Spec spec;
    const Json& specs = Member(json_, "partition-specs");
    for (const Json& field : specs.is_null() ? json_.at("partition-spec") : WithId(specs, "spec-id", id).at("fields")) {
      const Json& transform = field.at("transform");
      spec.divides |= transform != "void";
      const auto path =
          transform == "identity" ? FindPath(schema(), field.at("source-id").get<int32_t>()) : std::nullopt;
      spec.identities.push_back(path ? std::optional(LeafOf(*path)) : std::nullopt);
      spec.names.push_back(NameOfOtherId(field.value("field-id", int64_t{-1})));
    }
    return spec;
  }

  pb::Entry EntryOf(const Json& record, const Manifest& manifest, const Spec& spec) {
    const Json& file = record.at("data_file");
    RefuseEncrypted(Member(file, "key_metadata"));
    pb::Entry entry;
    entry.set_content(ContentOf(file));
    if ((entry.content() != pb::Entry::ROWS) != manifest.has_deletes) {
      throw Error(sqlstate::kBadFile, "it mixes up data files and delete files");
    }
    entry.set_path(file.at("file_path").get<std::string>());
    entry.set_bytes(file.at("file_size_in_bytes").get<uint64_t>());
    entry.set_rows(file.at("record_count").get<uint64_t>());
    const Json& sequence = Member(record, "sequence_number");
    if (sequence.is_null() && record.at("status") != kAdded && manifest.sequence != 0) {
      throw Error(sqlstate::kBadFile, "a file of an earlier commit has no sequence number");
    }
    entry.set_sequence(sequence.is_null() ? manifest.sequence : sequence.get<int64_t>());
    if (spec.divides) ReadPartition(file.at("partition"), manifest.spec_id, spec, entry);
    if (entry.content() == pb::Entry::EQUALITY_DELETES) {
      for (const Json& id : file.at("equality_ids")) entry.add_key_ids(id.get<int32_t>());
      if (entry.key_ids().empty()) throw Error(sqlstate::kBadFile, "an equality delete names no column");
    } else if (entry.content() != pb::Entry::ROWS) {
      ReadPathBounds(file, entry);
    }
    if (entry.content() == pb::Entry::DELETION_VECTOR) {
      entry.set_offset(file.at("content_offset").get<uint64_t>());
      entry.set_length(file.at("content_size_in_bytes").get<uint64_t>());
    }
    return entry;
  }

  void ReadPartition(const Json& values, int64_t spec_id, const Spec& spec, pb::Entry& entry) {
    if (values.size() != spec.identities.size()) throw Error(sqlstate::kBadFile, "a partition does not fit its spec");
    std::string encoded;
    // In the first format, a spec's fields need no IDs.
    const bool has_ids =
        std::ranges::all_of(spec.names, [&](const std::string& name) { return values.contains(name); });
    for (size_t i = 0; const Json& in_order : values) {
      const Json& value = has_ids ? values.at(spec.names[i]) : in_order;
      Json::to_cbor(value, encoded);
      const std::optional<pb::Field>& column = spec.identities[i++];
      if (column) (*entry.mutable_constants())[column->id()] = PartitionValueSql(*column, value);
    }
    const std::lock_guard lock(mutex_);
    entry.set_partition(partitions_.try_emplace({spec_id, encoded}, partitions_.size() + 1).first->second);
  }

  const Json json_;
  std::mutex mutex_;
  std::map<std::pair<int64_t, std::string>, uint32_t> partitions_;
};

}  // namespace

pb::Snapshot ReadSnapshot(const std::string& metadata_path, const ReadObject& read) {
  const auto parse_object = [&](const std::string& path, const auto& parse) {
    return Parsing(path, [&parse, bytes = read(path)] { return parse(bytes); });
  };
  Table table = parse_object(metadata_path, [](std::string_view text) { return Table(text); });
  pb::Snapshot snapshot = Parsing(metadata_path, [&] { return table.Outline(); });
  std::vector<Manifest> manifests;
  const auto list = Parsing(metadata_path, [&] { return table.ManifestList(); });
  if (!list) return snapshot;
  parse_object(*list, [&](std::string_view file) {
    ReadAvro(file, kListFields, [&](const Json& record) { manifests.push_back(ManifestOf(record)); });
  });
  InParallel(manifests.size(), kManifestsAtOnce, [&](size_t i, size_t) {
    parse_object(manifests[i].path, [&](std::string_view file) { table.ReadManifest(file, manifests[i]); });
  });
  for (Manifest& manifest : manifests) {
    for (pb::Entry& entry : manifest.entries) {
      for (const int32_t id : entry.key_ids()) {
        if (snapshot.keys().contains(id)) continue;
        (*snapshot.mutable_keys())[id] = Parsing(manifest.path, [&] { return table.PathTo(id); });
      }
      pb::Entry& added = entry.content() == pb::Entry::ROWS ? *snapshot.add_data() : *snapshot.add_deletes();
      added = std::move(entry);
    }
  }
  Parsing(metadata_path, [&] {
    table.RequireFiles("total-data-files", snapshot.data_size());
    table.RequireFiles("total-delete-files", snapshot.deletes_size());
  });
  return snapshot;
}

}  // namespace varve::load::iceberg
