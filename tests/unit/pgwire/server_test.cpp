#include "pgwire/server.h"

#include <gtest/gtest.h>
#include <libpq-fe.h>
#include <poll.h>

#include <thread>

#include "support/eventually.h"
#include "support/fake_backend.h"

namespace varve::pgwire {
namespace {

using test::Eventually;
using test::FakeBackend;
using Client = std::unique_ptr<PGconn, void (*)(PGconn*)>;
using Result = std::unique_ptr<PGresult, void (*)(PGresult*)>;

constexpr const char* kEndless = "SELECT count(1000000000000)";

// The last value of the next result, or its tag, or its SQLSTATE.
std::string Next(const Client& client) {
  const Result result(PQgetResult(client.get()), PQclear);
  if (PQresultStatus(result.get()) == PGRES_COPY_IN) return "copy";
  const Result end(PQgetResult(client.get()), PQclear);
  if (const char* code = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE)) return code;
  if (PQresultStatus(result.get()) == PGRES_FATAL_ERROR) return "lost";
  const int rows = PQntuples(result.get());
  return rows > 0 ? PQgetvalue(result.get(), rows - 1, 0) : PQcmdStatus(result.get());
}

std::string Ask(const Client& client, const std::string& sql) {
  return PQsendQuery(client.get(), sql.c_str()) == 1 ? Next(client) : "lost";
}

void Cancel(const Client& client) {
  const std::unique_ptr<PGcancelConn, void (*)(PGcancelConn*)> request(PQcancelCreate(client.get()), PQcancelFinish);
  EXPECT_EQ(PQcancelBlocking(request.get()), 1);
}

class ServerTest : public testing::Test {
 protected:
  void Start(ServerOptions options = {}) { server_.emplace(std::move(options), backend_); }
  Client Connect(std::string_view more = "") {
    return {PQconnectdb(FakeBackend::Dsn(*server_, more).c_str()), PQfinish};
  }
  std::string Refusal(std::string_view more = "") { return PQerrorMessage(Connect(more).get()); }

  Client ConnectAndHang() {
    Client client = Connect();
    const int before = backend_.hanging;
    PQsendQuery(client.get(), "SELECT hang");
    EXPECT_TRUE(Eventually([&] { return backend_.hanging > before; }));
    return client;
  }

  FakeBackend backend_;
  std::optional<Server> server_;
};

TEST_F(ServerTest, ChecksPasswords) {
  Start();
  EXPECT_EQ(Refusal("require_auth=scram-sha-256 max_protocol_version=3.2"), "");
  EXPECT_TRUE(Refusal("password=guess").contains("password authentication failed for user \"ada\""));
  EXPECT_TRUE(Refusal("user=eve").contains("password authentication failed for user \"eve\""));
}

TEST_F(ServerTest, PassesOnStartUpSettings) {
  Start();
  const Client client =
      Connect(R"(application_name=a options='-c Warehouse=big\\ one --as-of=3 -capplication_name=b')");
  EXPECT_STREQ(PQparameterStatus(client.get(), "warehouse"), "big one");
  EXPECT_STREQ(PQparameterStatus(client.get(), "as_of"), "3");
  EXPECT_STREQ(PQparameterStatus(client.get(), "application_name"), "a");
}

TEST_F(ServerTest, ServesManyClientsOnFewThreads) {
  Start({.max_running_statements = 3});
  std::vector<std::jthread> threads(16);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const Client client = Connect();
      for (int i = 1; i <= 100; ++i) {
        const std::string count = std::to_string(i % 25 == 0 ? 30'000 : i);
        ASSERT_EQ(Ask(client, "SELECT count(" + count + ")"), count);
        const char* value = count.c_str();
        PQsendQueryParams(client.get(), "SELECT $1", 1, nullptr, &value, nullptr, nullptr, 0);
        ASSERT_EQ(Next(client), "0:" + count);
      }
    });
  }
}

TEST_F(ServerTest, ServesAPipelineLargerThanTheSocketBuffers) {
  Start();
  const Client client = Connect();
  PQenterPipelineMode(client.get());
  const std::string text(100'000, 'x');
  const char* value = text.c_str();
  for (int i = 0; i < 200; ++i) PQsendQueryParams(client.get(), "SELECT $1", 1, nullptr, &value, nullptr, nullptr, 0);
  PQpipelineSync(client.get());
  for (int i = 0; i < 200; ++i) ASSERT_EQ(Next(client), "0:" + text);
}

TEST_F(ServerTest, ASlowReaderHoldsNoThreadAndBoundedMemory) {
  Start({.max_running_statements = 1});
  Client slow = Connect();
  PQsendQuery(slow.get(), kEndless);
  ASSERT_TRUE(Eventually([&] { return backend_.rows_made > 0; }));
  EXPECT_EQ(Ask(Connect(), "SELECT count(2)"), "2");
  EXPECT_LT(backend_.rows_made, 5'000'000);
  Cancel(slow);
  EXPECT_EQ(Next(slow), "57014");
  EXPECT_EQ(Ask(slow, "SELECT count(3)"), "3");
}

TEST_F(ServerTest, BoundsLongMessagesOverAllConnections) {
  Start({.max_input_bytes = 4 << 20});
  const auto padded = [](size_t bytes) { return "SELECT count(1) /*" + std::string(bytes, 'x') + "*/"; };
  EXPECT_NE(Ask(Connect(), padded(5 << 20)), "1");
  const Client client = Connect();
  for (int i = 0; i < 10; ++i) EXPECT_EQ(Ask(client, padded(600'000)), "1");
}

TEST_F(ServerTest, CancelsWhileEveryThreadIsBusy) {
  Start({.max_running_statements = 1});
  const Client client = ConnectAndHang();
  Cancel(client);
  EXPECT_EQ(Next(client), "57014");
  Cancel(client);
  EXPECT_EQ(Ask(client, "SELECT count(1)"), "1");
}

TEST_F(ServerTest, WithoutAFreeThreadControlStatementsRunAndWorkIsCanceledOrTimesOut) {
  Start({.max_running_statements = 1});
  const Client hanging = ConnectAndHang();
  for (const std::string& work : {std::string("TRUNCATE t"), "TRUNCATE t /*" + std::string(100'000, 'x') + "*/"}) {
    const Client client = Connect();
    PQsendQuery(client.get(), work.c_str());
    Cancel(client);
    EXPECT_EQ(Next(client), "57014");
  }
  backend_.timeout = 10ms;
  const Client client = Connect();
  EXPECT_EQ(Ask(client, "BEGIN"), "DONE");
  EXPECT_EQ(Ask(client, "TRUNCATE t"), "57014");
  EXPECT_EQ(Ask(client, "ROLLBACK"), "END");
  EXPECT_EQ(Ask(client, "/* It is not guessed. */ DISCARD ALL"), "DONE");
  EXPECT_EQ(backend_.commits, 0);
}

TEST_F(ServerTest, AQueryThatItsGateHoldsBackCanStartBeCanceledTimeOutOrBeRefused) {
  Start();
  Client client = Connect();
  const auto send_held = [&] {
    backend_.gate->state = Gate::State::kBusy;
    // A query that finds its connection still on a thread goes on at once.
    ASSERT_TRUE(Eventually([&] {
      std::this_thread::sleep_for(20ms);
      PQsendQuery(client.get(), "SELECT count(1)");
      const auto is_answered = [&] { return PQconsumeInput(client.get()) == 1 && PQisBusy(client.get()) == 0; };
      Eventually([&] { return backend_.gate->waiting == 1 || is_answered(); });
      return backend_.gate->waiting == 1 || Next(client).empty();
    }));
  };
  send_held();
  backend_.gate->state = Gate::State::kOpen;
  EXPECT_EQ(Next(client), "1");
  send_held();
  Cancel(client);
  EXPECT_EQ(Next(client), "57014");
  send_held();
  backend_.gate->state = Gate::State::kFull;
  EXPECT_EQ(Next(client), "53000");
  backend_.timeout = 1s;
  send_held();
  EXPECT_EQ(Next(client), "57014");
  backend_.timeout = 0s;
  send_held();
  client.reset();
  EXPECT_TRUE(Eventually([&] { return backend_.sessions == 0; }));
}

TEST_F(ServerTest, CancelsTheStatementOfAClientThatLeaves) {
  Start();
  ConnectAndHang().reset();
  // These leave before their statement has started, or just as it does.
  for (int i = 0; i < 20; ++i) PQsendQuery(Connect().get(), "SELECT hang");
  EXPECT_TRUE(Eventually([&] { return backend_.sessions == 0; }));
}

TEST_F(ServerTest, CopiesAndCommitsOnlyCompleteData) {
  Start({.max_running_statements = 2});
  Client client = Connect();
  const std::string piece(100'000, 'x');
  ASSERT_EQ(Ask(client, "COPY t FROM STDIN"), "copy");
  EXPECT_EQ(Ask(Connect(), "COPY t FROM STDIN"), "53000");
  backend_.TakeLog();
  for (int i = 0; i < 100; ++i) PQputCopyData(client.get(), piece.data(), piece.size());
  PQputCopyEnd(client.get(), nullptr);
  EXPECT_EQ(Next(client), "DONE");
  EXPECT_EQ(backend_.TakeLog().size(), 100 * piece.size());
  EXPECT_STREQ(PQparameterStatus(client.get(), "varve.version"), "1");

  ASSERT_EQ(Ask(client, "COPY t FROM STDIN"), "copy");
  PQputCopyData(client.get(), piece.data(), piece.size());
  client.reset();
  EXPECT_TRUE(Eventually([&] { return backend_.sessions == 0; }));
  EXPECT_EQ(backend_.commits, 1);
}

TEST_F(ServerTest, DisconnectsOnlyIdleClientsThatHoldAPin) {
  Start({.idle_pin_limit = 100ms});
  const Client idle = Connect();
  const Client running = ConnectAndHang();
  const Client in_transaction = Connect();
  const Client not_reading = Connect();
  const Client not_sending = Connect();
  PQsendQuery(in_transaction.get(), "BEGIN");
  PQsendQuery(not_reading.get(), kEndless);
  PQsendQuery(not_sending.get(), "COPY t FROM STDIN");
  EXPECT_TRUE(Eventually([&] { return backend_.sessions == 2; }));
  EXPECT_EQ(Ask(idle, "SELECT count(1)"), "1");
  EXPECT_EQ(backend_.hanging, 1);
  EXPECT_EQ(backend_.open_results, 0);
}

TEST_F(ServerTest, KeepsNoProcessIdThatAnotherServerMayHave) {
  backend_.prefix = 0;
  Start();
  const std::jthread confirmation([&] {
    std::this_thread::sleep_for(100ms);
    backend_.prefix = 7;
  });
  const Client early = Connect();
  EXPECT_EQ(PidPrefix(PQbackendPID(early.get())), 7U);
  backend_.prefix = 8;
  EXPECT_TRUE(Eventually([&] { return backend_.sessions == 0; }));
  EXPECT_EQ(PidPrefix(PQbackendPID(Connect().get())), 8U);
}

TEST_F(ServerTest, ADescriptionHoldsNoPin) {
  Start({.idle_pin_limit = 100ms});
  const Client preparing = Connect();
  const Client in_transaction = Connect();
  ASSERT_EQ(PQenterPipelineMode(preparing.get()), 1);
  PQsendPrepare(preparing.get(), "q", "SELECT count(1)", 0, nullptr);
  PQsendDescribePrepared(preparing.get(), "q");
  PQsendFlushRequest(preparing.get());
  PQflush(preparing.get());
  EXPECT_TRUE(Eventually([&] { return backend_.describes == 1; }));
  PQsendQuery(in_transaction.get(), "BEGIN");
  EXPECT_TRUE(Eventually([&] { return backend_.sessions < 2; }));
  std::this_thread::sleep_for(600ms);
  EXPECT_EQ(backend_.sessions, 1);
}

TEST_F(ServerTest, DisconnectsAClientThatDoesNotLogIn) {
  Start({.login_timeout = 50ms});
  const Client client(PQconnectStart(FakeBackend::Dsn(*server_).c_str()), PQfinish);
  pollfd socket{.fd = PQsocket(client.get()), .events = POLLRDHUP};
  EXPECT_EQ(poll(&socket, 1, 60'000), 1);
}

TEST_F(ServerTest, RefusesConnectionsPastTheLimitButStillCancels) {
  Start({.max_connections = 1});
  Client client = ConnectAndHang();
  EXPECT_TRUE(Refusal().contains("too many connections"));
  Cancel(client);
  EXPECT_EQ(Next(client), "57014");
  client.reset();
  EXPECT_TRUE(Eventually([&] { return Refusal().empty(); }));
}

TEST_F(ServerTest, StoppingEndsRunningStatementsAndSessions) {
  Start();
  const Client idle = Connect();
  const Client running = ConnectAndHang();
  server_.reset();
  EXPECT_EQ(backend_.sessions, 0);
  EXPECT_EQ(Next(running), "57P01");
}

}  // namespace
}  // namespace varve::pgwire
