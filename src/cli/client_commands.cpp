#include <memory>

#include "cli/client/commands.h"
#include "cli/commands.h"
#include "cluster/local_cluster.h"

namespace varve::cli {
namespace {

struct Destination {
  void AddFlags(CLI::App& command) {
    CLI::App* either = command.add_option_group("Cluster")->require_option(1);
    either->add_option("--dsn", dsn, "A connection string; PGPASSWORD or ~/.pgpass can supply the password");
    either->add_option("--dir", dir, "The folder of a cluster on this host")->type_name("DIR");
  }

  std::string Dsn() const { return dsn ? *dsn : cluster::LocalCluster(cluster::Site(dir)).WorkingDsn(); }

  std::optional<std::string> dsn;
  std::filesystem::path dir;
};

// The command has reported its own error.
void ExitIfFailed(int status) {
  if (status != 0) throw CLI::RuntimeError(status);
}

void AddSql(CLI::App& program) {
  struct Arguments {
    Destination destination;
    std::optional<std::string> sql;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *program.add_subcommand("sql", "Run SQL")->group("Clients");
  arguments->destination.AddFlags(command);
  command.add_option("-c,--command", arguments->sql, "The statements [default: standard input]")->type_name("SQL");
  command.callback([arguments] { ExitIfFailed(RunSql(arguments->destination.Dsn(), arguments->sql)); });
}

void AddLoad(CLI::App& program) {
  struct Arguments {
    Destination destination;
    std::optional<std::string> request_id;
    std::map<std::string, std::string> copy_options;
    std::string table;
    std::vector<std::filesystem::path> files;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *program.add_subcommand("load", "Load files into a table, in one commit")->group("Clients");
  arguments->destination.AddFlags(command);
  command.add_option("--request-id", arguments->request_id, "Repeating a load with the same ID commits it only once");
  const auto add_copy_option = [&](const std::string& flag, const std::string& option, const std::string& help) {
    const auto keep = [arguments, option](const std::string& value) { arguments->copy_options[option] = value; };
    return command.add_option_function<std::string>(flag, keep, help);
  };
  add_copy_option("--date-format", "dateformat", "How dates are written, such as %d/%m/%Y [default: 2026-01-31]");
  add_copy_option("--timestamp-format", "timestampformat", "The same for timestamps, such as '%d/%m/%Y %H:%M'");
  add_copy_option("--null", "null", "The CSV field that stands for NULL [default: an empty one]");
  add_copy_option("--empty-rows", "empty_rows", "What a CSV row of nothing but delimiters is [default: an error]")
      ->type_name("skip|null");
  add_copy_option("--encoding", "encoding", "Of CSV, such as windows-1252 [default: utf-8]")->type_name("NAME");
  add_copy_option("--filename-column", "filename_column", "The column that gets each row's file name")
      ->type_name("NAME");
  add_copy_option("--rejects-table", "rejects_table", "Set bad rows aside there [default: an error]")
      ->type_name("NAME");
  add_copy_option("--reject-limit", "reject_limit", "Fail if more rows are bad [default: 100000]")->type_name("N");
  const auto add_switch = [&](const std::string& flag, const std::string& option, bool on, const std::string& help) {
    const auto keep = [arguments, option, on] { arguments->copy_options[option] = fmt::to_string(on); };
    return command.add_flag_callback(flag, keep, help);
  };
  add_switch("--ignore-extra-columns", "ignore_extra_columns", true, "Leave out the columns that the table lacks");
  CLI::Option* comma = add_switch("--decimal-comma", "decimal_comma", true, "Numbers in CSV are written as 1.234,5");
  add_switch("--decimal-point", "decimal_comma", false, "2.000 in CSV is two, even where that is in doubt")
      ->excludes(comma);
  CLI::Option* multiline = add_switch("--multiline", "multiline", true, "Quoted CSV values span lines, even like rows");
  add_switch("--single-line", "multiline", false, "Each line of CSV is a row, and a stray quote is text")
      ->excludes(multiline);
  CLI::Option* only_new = add_switch("--only-new", "only_new", true, "Skip the store's objects that the table has had");
  add_switch("--reload", "reload", true, "Also load those that only an earlier table or version had")->needs(only_new);
  command.add_option("TABLE", arguments->table, "Created if it is missing")->required();
  command
      .add_option("FILE", arguments->files, "Parquet, CSV with a header, JSON lines, a folder, or an s3:// location")
      ->required();
  command.callback([arguments] {
    ExitIfFailed(RunLoad(arguments->destination.Dsn(), arguments->table, arguments->files, arguments->request_id,
                         arguments->copy_options));
  });
}

}  // namespace

void AddClientCommands(CLI::App& program) {
  AddSql(program);
  AddLoad(program);
}

}  // namespace varve::cli
