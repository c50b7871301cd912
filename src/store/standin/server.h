#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "base/time.h"
#include "net/address.h"
#include "store/s3_client.h"

namespace varve::store::standin {

enum class Fault {
  kInternalError,   // 500, and nothing is applied.
  kSlowDown,        // 503, and nothing is applied.
  kConflict,        // 409 to a conditional PUT, and nothing is stored.
  kLostReply,       // Applied, and then the connection closes.
  kLateWrite,       // 500 to a PUT, which is applied up to two seconds later.
  kShortBody,       // The connection closes halfway through an object.
  kStall,           // A GET is answered a minute late. Never drawn at random: the latency has its own tail.
  kErrorInSuccess,  // An error inside the 200 that should complete a multipart upload.
  kEmptyPage,       // A list page without keys, which says that there are more.
  kKeyNotDeleted,   // A batch delete fails for every other key.
};

struct Options {
  std::filesystem::path dir;
  net::Address listen;
  Credentials credentials;
  Duration latency{};     // The median of a GET; other requests scale with it.
  double error_rate = 0;  // The share of requests that meet a fault.
};

// The part of S3 that Varve uses, durable on a local disk. Every bucket exists. Serves from construction, and
// makes the process ignore SIGPIPE.
class Server {
 public:
  explicit Server(Options options);
  ~Server();

  const net::Address& address() const;
  // The next request that can meet `fault` does, whatever the error rate.
  void InjectOnce(Fault fault);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Requests are counted since the process started. Table files are the keys that end in ".parquet".
struct Counters {
  uint64_t gets = 0;
  uint64_t puts = 0;
  uint64_t deletes = 0;
  uint64_t data_bytes_read = 0;
  uint64_t data_objects = 0;
};

// Asks a running stand-in once, free of its latency and faults. Throws if it does not answer within `timeout`.
Counters FetchCounters(const net::Address& address, const Credentials& credentials, Duration timeout);

}  // namespace varve::store::standin
