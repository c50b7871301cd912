// What nodes send each other, and keep in their caches and the log.
#include <absl/cleanup/cleanup.h>
#include <sys/socket.h>
#include <boost/asio/co_spawn.hpp>

#include <fstream>

#include "base/files.h"
#include "base/hash.h"
#include "cache/entry_folder.h"
#include "cache/packing.h"
#include "columns/decode.h"
#include "columns/encoder.h"
#include "embedded/instance.h"
#include "exec/shuffle/codec.h"
#include "exec/shuffle/slice.h"
#include "fuzz/targets.h"
#include "meta/format.h"
#include "net/call_tag.h"
#include "net/framed_link.h"
#include "net/handshake.h"
#include "sql/wire/batch.h"
#include "support/local_catalog.h"
#include "support/table_writes.h"

namespace varve::fuzz {
namespace {

using namespace std::string_literals;
using duckdb::LogicalType;
using duckdb::Value;
using Seeds = std::vector<std::string>;

// Runs one end of a link whose other end has sent `input` and nothing more.
template <typename End>
void RunEnd(std::string_view input, End end) {
  constexpr size_t kSocketBufferBytes = 64 << 10;
  std::array<int, 2> pair{};
  VARVE_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()) == 0);
  net::asio::io_context context;
  net::Socket theirs(context, net::asio::ip::tcp::v4(), pair[0]);
  theirs.send(net::asio::buffer(input.substr(0, kSocketBufferBytes)));
  theirs.shutdown(net::Socket::shutdown_send);
  const auto ours = std::make_shared<net::Channel>(net::Socket(context, net::asio::ip::tcp::v4(), pair[1]));
  net::asio::co_spawn(context, end(ours), [](const std::exception_ptr& failure, auto...) {
    if (failure) std::rethrow_exception(failure);
  });
  context.run();
}

void Admit(std::string_view input) {
  RunEnd(input, [](const net::ChannelPtr& channel) {
    return net::Admit(channel, {.secret = "secret"},
                      [](const std::string&) -> bool { FailCheck("a stranger got in"); });
  });
}

Seeds Hellos() {
  std::string hello = "VARV";
  hello.append(reinterpret_cast<const char*>(&net::kProtocolVersion), sizeof net::kProtocolVersion);
  return {hello + std::string(129, '\0'), hello + std::string(33, '\1') + "\x16\3\1\0\4\1\0\0\0"s};
}

void ReceiveMessages(std::string_view input) {
  const net::LinkHandlers handlers{
      .on_message = [](const net::LinkPtr&, std::string message) { net::CallTag::TakeFrom(message); }};
  RunEnd(input, [&](const net::ChannelPtr& channel) { return net::RunLink(channel, "fuzz", handlers); });
}

Seeds Frames() { return {"\x0f\0\0\0"s + std::string(15, 'a') + "\x0d\0\0\0"s + std::string(13, '\0')}; }

const duckdb::vector<Value>& Samples() {
  static const duckdb::vector<Value> samples = {
      Value::INTEGER(7),
      Value::HUGEINT(7),
      Value("a text too long to be inlined"),
      Value::LIST({Value("a"), Value(LogicalType::VARCHAR)}),
      Value::STRUCT({{"a", Value::DOUBLE(1.5)}, {"b", Value::LIST({Value::SMALLINT(1)})}}),
      Value::ARRAY(LogicalType::UBIGINT, {Value::UBIGINT(1), Value::UBIGINT(2)})};
  return samples;
}

// Its first byte chooses the sample whose type it has.
template <typename Encode>
Seeds EncodedSamples(Encode encode) {
  Seeds seeds;
  for (const Value& sample : Samples()) {
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {sample.type(), LogicalType::UBIGINT});
    chunk.SetCardinality(3);
    for (size_t row = 0; row < chunk.size(); ++row) {
      chunk.SetValue(0, row, row == 1 ? Value(sample.type()) : sample);
      chunk.SetValue(1, row, Value::UBIGINT(0));
    }
    seeds.push_back(static_cast<char>(seeds.size()) + encode(chunk));
  }
  return seeds;
}

LogicalType TakeType(std::string_view& input) { return Samples()[TakeByte(input) % Samples().size()].type(); }

void Touch(duckdb::DataChunk& chunk) {
  duckdb::Vector hashes(LogicalType::HASH);
  chunk.Hash(hashes);
}

void ReadBatch(std::string_view input) {
  duckdb::DataChunk chunk;
  chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {TakeType(input), LogicalType::UBIGINT});
  embedded::IntoDuckDb([&] {
    for (sql::BatchReader reader(input); reader.Next(chunk); chunk.Reset()) Touch(chunk);
  });
}

Seeds Batches() {
  return EncodedSamples([](duckdb::DataChunk& chunk) {
    sql::BatchWriter writer(duckdb::Allocator::DefaultAllocator(), chunk.GetTypes());
    writer.Append(chunk);
    return writer.Finish();
  });
}

// A list of billions of equal entries is valid, and takes no bytes until it is decoded.
bool HasHugeStream(std::string_view rest) {
  exec::TakeHeader<exec::ReplyHeader>(rest);
  while (!rest.empty()) {
    for (uint32_t left = exec::TakeHeader<exec::SliceHeader>(rest).streams; left > 0; --left) {
      const auto stream = exec::TakeHeader<exec::StreamHeader>(rest);
      if (stream.values > UINT16_MAX) return true;
      exec::TakeBytes(rest, size_t{stream.width} * stream.values);
    }
  }
  return false;
}

void ReadSlices(std::string_view input) {
  constexpr int kMostChunks = 4;  // Constant columns take no bytes, so a short slice may have billions of rows.
  duckdb::DataChunk chunk;
  chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {TakeType(input)});
  if (HasHugeStream(input)) return;
  exec::SliceDecoder decoder;
  decoder.Start(std::string(input));
  embedded::IntoDuckDb([&] {
    for (int i = 0; i < kMostChunks; ++i, chunk.Reset()) {
      const bool more = decoder.Fill(chunk);
      Touch(chunk);
      if (!more) return;
    }
  });
}

Seeds Slices() {
  const ScratchDir dir;
  exec::ShuffleStore store({.dir = dir.path(), .memory_bytes = 1 << 30});
  return EncodedSamples([&](duckdb::DataChunk& chunk) {
    exec::pb::ShuffleTask task;
    task.set_buckets(1);
    exec::ShuffleWriter writer(store, task, chunk.GetTypes());
    writer.Append(chunk);
    exec::pb::SliceRequest request;
    request.add_outputs(writer.Finish().id());
    request.add_columns(0);
    request.set_end_bucket(1);
    return store.Read(request);
  });
}

// A file's name, a line break and its content. Whatever they are, only what was written can be read.
void ReadEntry(std::string_view input) {
  static const ScratchDir dir;
  static const cache::EntryFolder folder(dir.path(), "scope", {}, nullptr);
  const std::string_view name = input.substr(0, input.find('\n'));
  if (name.empty() || name.size() > NAME_MAX || name.find_first_of("/\0"s) != std::string::npos || name[0] == '.')
    return;
  std::ofstream(dir.path() / name) << input.substr(std::min(input.size(), name.size() + 1));
  const absl::Cleanup remove = [&] { std::filesystem::remove(dir.path() / name); };
  for (const auto& [entry, file] : folder.List()) {
    cache::BlockReader reader = folder.Open(entry, *file, {}).value();
    reader.Read(0, file->content_bytes);
    VARVE_CHECK(reader.content().bytes == "content");
  }
}

Seeds Entries() {
  const ScratchDir dir;
  cache::EntryFolder folder(dir.path(), "scope", {}, nullptr);
  folder.Write("name", folder.Take(folder.Encode("name", "content")));
  const std::filesystem::path file = *std::filesystem::directory_iterator(dir.path());
  return {file.filename().string() + "\n" + ReadFile(file)};
}

void Unpack(std::string_view input) {
  const std::string_view plain = input.substr(0, cache::kEntryBlockBytes);
  std::string packed;
  cache::Pack(plain, 0, plain.size(), packed);
  std::string unpacked(plain.size(), '\0');
  VARVE_CHECK(cache::Unpack(packed, unpacked) && unpacked == plain);
  const size_t pages = TakeByte(input);
  std::vector<char> content(pages * 256 + TakeByte(input));
  cache::Unpack(input, content);
}

Seeds Packed() {
  Seeds seeds;
  for (const uint64_t word_bytes : {0, 1, 2, 4, 8, int{cache::kDoubles}}) {
    const cache::EntryArrays arrays = {{{4096 - sizeof arrays, word_bytes}}};
    std::string& words = seeds.emplace_back(2000, '\1');
    words.resize(arrays[0].end, '\x7f');
    words.append(reinterpret_cast<const char*>(&arrays), sizeof arrays);
    std::string packed = "\x10\0"s;
    cache::Pack(words, 0, words.size(), packed);
    seeds.push_back(std::move(packed));
  }
  return seeds;
}

// The cache's checksum vouches for a scan-ready form's arrays. So the input is checked as a header, and then gives the
// values of a column that must come back from its form unchanged.
void EncodeColumn(std::string_view input) {
  columns::View(cache::Chunk::Of(std::string(input)));
  static const std::array types = {LogicalType::BIGINT,  LogicalType::UBIGINT, LogicalType::TINYINT,
                                   LogicalType::HUGEINT, LogicalType::VARCHAR, LogicalType::DOUBLE};
  const LogicalType type = types[TakeByte(input) % types.size()];
  std::vector<Value> values;
  while (!input.empty() && values.size() < STANDARD_VECTOR_SIZE) {
    const size_t repeats = TakeByte(input);
    const size_t shift = TakeByte(input);
    const auto number = static_cast<int64_t>(uint64_t{TakeByte(input)} << (shift % 64)) ^ -int64_t{shift >= 128};
    Value value = Value::BIGINT(number);
    if (type == LogicalType::UBIGINT) value = Value::UBIGINT(number);
    if (type == LogicalType::TINYINT) value = Value::TINYINT(static_cast<int8_t>(number));
    values.insert(values.end(), repeats, shift == 64 ? Value(type) : value.DefaultCastAs(type));
  }
  const auto rows = static_cast<uint32_t>(std::min<size_t>(values.size(), STANDARD_VECTOR_SIZE));
  if (rows == 0) return;
  duckdb::Vector written(type);
  for (uint32_t row = 0; row < rows; ++row) written.SetValue(row, values[row]);
  columns::Encoder encoder(type, rows);
  encoder.Append(written, rows);
  duckdb::Vector read(type);
  columns::Decode(columns::View(encoder.Finish()).value(), {.count = rows}, read);
  for (uint32_t row = 0; row < rows; ++row) VARVE_CHECK(Value::NotDistinctFrom(read.GetValue(row), values[row]));
}

Seeds Columns() { return {"\0\1\2\3\xff\x40\0\x80\xbf\1"s, "\4\1\x3f\3\xff\0\0"s}; }

// With a right checksum, or the fuzzer would get no further.
std::string Sealed(std::string_view payload) {
  const uint64_t checksum = HashBytes(payload);
  return meta::EncodeMarker().front() + std::string(reinterpret_cast<const char*>(&checksum), sizeof checksum) +
         std::string(payload);
}

std::string Unsealed(const std::string& object) { return object.substr(meta::EncodeMarker().size()); }

catalog::pb::Write SampleWrite(testing::LocalCatalog& local, const std::string& table) {
  catalog::pb::Write write;
  write.set_base_version(local.replica.version());
  testing::AddCreateTable(write, table);
  testing::AddFile(write, table, 0, local.NewFileId());
  return write;
}

// Whatever a slot holds, a replica that applied it can save its state and load it again.
void ApplySlot(std::string_view input) {
  static const catalog::Catalog start = [] {
    testing::LocalCatalog local;
    local.Commit(SampleWrite(local, "t"));
    return local.replica;
  }();
  meta::DecodeSlotLink(Sealed(input));
  catalog::Catalog replica = start;
  replica.Apply(replica.slot() + 1, meta::DecodeSlot(Sealed(input))->batch());
  catalog::Catalog::Load(replica.Save());
}

Seeds Slots() {
  testing::LocalCatalog local;
  local.Commit(SampleWrite(local, "t"));
  meta::pb::Slot slot;
  catalog::pb::Batch& batch = *slot.mutable_batch();
  *batch.add_commands() = local.CommitCommand(SampleWrite(local, "u"));
  *batch.add_commands() = local.CommitCommand(testing::Truncation("t", 1));
  batch.add_commands()->mutable_round()->set_elapsed_us(1);
  return {Unsealed(meta::EncodeSlot(slot))};
}

void ReadCheckpointObject(std::string_view input) {
  const bool is_part = TakeByte(input) % 2 == 1;
  const std::string object = Sealed(input);
  is_part ? void(meta::DecodePart(object)) : void(meta::DecodeManifest(object));
}

Seeds CheckpointObjects() {
  meta::pb::Manifest manifest;
  manifest.add_replicas("m0:7400");
  manifest.add_part_hashes(1);
  return {'\0' + Unsealed(meta::EncodeManifest(manifest)),
          '\1' + Unsealed(meta::EncodePart(testing::LocalCatalog().replica.Save()))};
}

const bool registered = Register("link_handshake", {Admit, Hellos}) &&
                        Register("link_framing", {ReceiveMessages, Frames}) &&
                        Register("batch", {ReadBatch, Batches}) && Register("shuffle", {ReadSlices, Slices}) &&
                        Register("cache_entry", {ReadEntry, Entries}) && Register("cache_packing", {Unpack, Packed}) &&
                        Register("scan_ready", {EncodeColumn, Columns}) && Register("log_slot", {ApplySlot, Slots}) &&
                        Register("checkpoint", {ReadCheckpointObject, CheckpointObjects});

}  // namespace
}  // namespace varve::fuzz
