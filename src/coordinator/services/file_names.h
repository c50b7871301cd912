#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "exec/write/write_plan.pb.h"
#include "meta/client.h"
#include "net/server.h"

namespace varve::coordinator {

// Gives workers the IDs for the files that they write, from the upload of the statement that they work for. So every
// attempt has names of its own, and whatever no commit names is swept with that upload. Thread-safe.
class FileNames {
 public:
  // Workers are served while it lives. It must not outlive `upload`.
  class Ticket {
   public:
    Ticket(FileNames& names, meta::Upload& upload);
    ~Ticket();
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;

    const exec::pb::FileNamer& namer() const { return namer_; }

   private:
    FileNames& names_;
    exec::pb::FileNamer namer_;
  };

  // `address` is how workers reach `server`.
  void Serve(net::Server& server, std::string address);

 private:
  struct Entry {
    std::mutex mutex;
    meta::Upload* upload = nullptr;           // Null once its ticket is gone.
    std::shared_ptr<Cancellation> statement;  // Null for work in the background.
  };

  std::shared_ptr<Entry> Find(uint64_t ticket);
  catalog::FileId NewFileId(uint64_t ticket);

  std::string address_;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<Entry>> entries_;
};

}  // namespace varve::coordinator
