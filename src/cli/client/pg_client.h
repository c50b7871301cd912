#pragma once

#include <libpq-fe.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace varve::cli {

using PgResult = std::unique_ptr<PGresult, void (*)(PGresult*)>;

// A libpq connection whose failures are Errors: the server's own, 08001 if it cannot connect, or 08006 if the
// connection is lost, after which nothing is known of the statement that was running.
class PgClient {
 public:
  explicit PgClient(const std::string& dsn);
  PgClient(const PgClient&) = delete;

  void Send(const std::string& sql);
  // The next result or batch of rows; null after the last.
  PgResult Next();
  // Discards the results that are left.
  void Finish();
  // Those that have arrived since the last call, on standard error.
  void PrintNotices();

  // After PGRES_COPY_OUT. Next then tells whether the data was whole.
  void ReceiveCopyData(const std::function<void(std::string_view)>& consume);
  void SendCopyData(std::string_view bytes);
  // With a `refusal`, the statement fails with that message.
  void EndCopy(const char* refusal = nullptr);

  std::string QuoteName(std::string_view name);
  std::string QuoteText(std::string_view text);
  // As last reported by the server.
  std::optional<std::string> Setting(const char* name) const;
  bool connected() const { return PQstatus(connection_.get()) == CONNECTION_OK; }
  bool in_transaction() const {
    const PGTransactionStatusType status = PQtransactionStatus(connection_.get());
    return status == PQTRANS_INTRANS || status == PQTRANS_INERROR;
  }

 private:
  [[noreturn]] void Fail(std::string_view code) const;
  std::string Own(char* escaped) const;

  std::vector<std::string> notices_;
  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_;
};

// Runs `command`, reports what it throws on stderr, and returns the exit status.
int ReportFailure(const std::function<void()>& command);

}  // namespace varve::cli
