#include <absl/strings/ascii.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <iostream>
#include <system_error>

#include "cli/client/commands.h"
#include "cli/client/pg_client.h"
#include "cli/client/result_printer.h"
#include "cli/client/statement_splitter.h"

namespace varve::cli {
namespace {

enum class StandardInput { kFree, kHoldsStatements };

void AnswerCopy(PgClient& client, StandardInput input) {
  if (input == StandardInput::kHoldsStatements) return client.EndCopy("give the COPY with -c, or use varve load");
  std::array<char, size_t{64} << 10> buffer;
  while (std::feof(stdin) == 0 && std::ferror(stdin) == 0) {
    client.SendCopyData({buffer.data(), std::fread(buffer.data(), 1, buffer.size(), stdin)});
  }
  client.EndCopy(std::ferror(stdin) != 0 ? "cannot read standard input" : nullptr);
}

void PrintResults(PgClient& client, StandardInput input) {
  const bool for_people = isatty(STDOUT_FILENO) != 0;
  const auto print = for_people ? PrintTable : PrintTabSeparated;
  int64_t rows = 0;
  while (const PgResult result = client.Next()) {
    client.PrintNotices();
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_COPY_IN) AnswerCopy(client, input);
    if (status == PGRES_COPY_OUT) {
      client.ReceiveCopyData([](std::string_view data) { fmt::print("{}", data); });
      client.Next();  // Its tag would spoil the data.
    }
    if (status == PGRES_COMMAND_OK) fmt::print("{}\n", PQcmdStatus(result.get()));
    if (status != PGRES_TUPLES_CHUNK && status != PGRES_TUPLES_OK) continue;
    print(*result, rows == 0);
    rows += PQntuples(result.get());
    if (status == PGRES_TUPLES_CHUNK) continue;
    if (for_people) fmt::print("({} row{})\n\n", rows, rows == 1 ? "" : "s");
    rows = 0;
  }
  if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category());
}

void RunAndPrint(PgClient& client, const std::string& sql, StandardInput input) {
  client.Send(sql);
  try {
    PrintResults(client, input);
  } catch (const std::system_error& error) {
    // The server goes on with what it was sent.
    throw Error(sqlstate::kOutcomeUnknown,
                "cannot write to standard output ({}), so the outcome is unknown: the statements may have committed",
                error.code().message());
  }
}

// A script stops at its first error. A person is told of it and goes on, for as long as the connection lasts.
void RunStandardInput(PgClient& client) {
  const bool interactive = isatty(STDIN_FILENO) != 0;
  StatementSplitter splitter;
  const auto unfinished = [&] { return !absl::StripAsciiWhitespace(splitter.rest()).empty(); };
  for (std::string line;;) {
    if (interactive) fmt::print(stderr, "{}", unfinished() ? "   ... " : "varve> ");
    const bool ended = !std::getline(std::cin, line);
    if (std::ferror(stdin) != 0) throw Error(sqlstate::kIoError, "cannot read standard input");
    if (ended) break;
    splitter.AddLine(line);
    while (const auto statement = splitter.TakeStatement()) {
      const auto run = [&] { RunAndPrint(client, *statement, StandardInput::kHoldsStatements); };
      if (!interactive) {
        run();
      } else if (ReportFailure(run) != 0 && !client.connected()) {
        throw Error(sqlstate::kConnectionFailure, "the connection is closed");
      }
    }
  }
  if (unfinished()) RunAndPrint(client, splitter.rest(), StandardInput::kHoldsStatements);
}

}  // namespace

int RunSql(const std::string& dsn, const std::optional<std::string>& sql) {
  return ReportFailure([&] {
    PgClient client(dsn);
    sql ? RunAndPrint(client, *sql, StandardInput::kFree) : RunStandardInput(client);
    if (client.in_transaction()) {
      throw Error(sqlstate::kActiveTransaction,
                  "the input ends inside a transaction, which is rolled back; add COMMIT");
    }
  });
}

}  // namespace varve::cli
