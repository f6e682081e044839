"""A client that leaves answers as text, and sends statements in the very form that it is told to."""

import re
import select
from dataclasses import dataclass, field

from psycopg import OperationalError, pq
from psycopg.conninfo import make_conninfo

# What follows this in a statement is the data of its COPY.
DATA = "\n-- data\n"
SILENCE_MAX = 120
FIRST_OWN_TYPE = 16384
LITERAL = re.compile(r"'((?:[^']|'')*)'(::)?")
Status, Field = pq.ExecStatus, pq.DiagnosticField


@dataclass
class Answer:
    tag: str = ""
    columns: list = field(default_factory=list)
    types: list = field(default_factory=list)
    rows: list = field(default_factory=list)
    # Those that a RAISE gave. The servers' own are worded differently.
    notices: list = field(default_factory=list)
    code: str = ""
    message: str = ""

    def __str__(self):
        said = f"{self.code} {self.message}" if self.code else f"{self.tag} {self.columns} {self.types} {self.rows}"
        return f"{said} {self.notices or ''}"[:1500]


class Failure(Exception):
    """Something that the tests rely on has failed, or two things that must be the same are not."""


def with_parameters(text):
    """Makes a parameter of each literal that has a cast."""
    if not re.match(r"(SELECT|INSERT|UPDATE|DELETE|MERGE|WITH)\b", text):
        return text, []
    values = []

    def replace(found):
        if not found[2]:
            return found[0]
        values.append(found[1].replace("''", "'").encode())
        return f"${len(values)}::"

    return LITERAL.sub(replace, text), values


class Client:
    def __init__(self, dsn, **overrides):
        self.connection, self.notices = pq.PGconn.connect(make_conninfo(dsn, **overrides).encode()), []
        if self.connection.status != pq.ConnStatus.OK:
            raise Failure(f"no connection: {self.connection.error_message.decode()}")
        self.connection.notice_handler = self.hear

    def hear(self, notice):
        if (text := notice.error_field(Field.MESSAGE_PRIMARY).decode()).startswith("said "):
            self.notices.append(text)

    def close(self):
        self.connection.finish()

    def is_in_block(self):
        return self.connection.transaction_status in (pq.TransactionStatus.INTRANS, pq.TransactionStatus.INERROR)

    def string(self, texts):
        """An answer for each statement up to the first error, which may be that of the commit."""
        self.connection.send_query(";\n".join(text.partition(DATA)[0] for text in texts).encode())
        return self.with_notices(self.answers([text.partition(DATA)[2] for text in texts if DATA in text]))

    def extended(self, text):
        statement, has_data, data = text.partition(DATA)
        statement, values = with_parameters(statement)
        self.connection.send_query_params(statement.encode(), values)
        return self.with_notices(self.answers([data] if has_data else []))

    def pipeline(self, texts):
        self.connection.enter_pipeline_mode()
        for statement, values in map(with_parameters, texts):
            self.connection.send_query_params(statement.encode(), values)
        self.connection.pipeline_sync()
        answers, self.is_synced = [], False
        while not self.is_synced:
            answers += self.answers([])
        self.connection.exit_pipeline_mode()
        return self.with_notices(answers)

    def must(self, *texts):
        """The last statement's rows."""
        if (last := self.string(texts)[-1]).code:
            raise Failure(f"{last}, in: {'; '.join(texts)[:1000]}")
        return last.rows

    def result(self):
        while self.connection.is_busy():
            if not select.select([self.connection.socket], [], [], SILENCE_MAX)[0]:
                raise Failure(f"no answer in {SILENCE_MAX} s")
            try:
                self.connection.consume_input()
            except OperationalError as error:
                raise Failure(f"the connection was lost: {error}") from error
        return self.connection.get_result()

    def answers(self, data):
        answers, copied = [], []
        while result := self.result():
            if result.status == Status.COPY_IN:
                self.connection.put_copy_data(data.pop(0).encode())
                self.connection.put_copy_end()
            elif result.status == Status.COPY_OUT:
                while (line := self.connection.get_copy_data(0))[0] > 0:
                    copied.append((bytes(line[1]).decode(errors="backslashreplace"),))
            elif result.status == Status.PIPELINE_SYNC:
                self.is_synced = True
                break
            elif result.status != Status.PIPELINE_ABORTED:
                answers.append(answer := answer_of(result))
                answer.rows += copied
                copied = []
        return answers

    def with_notices(self, answers):
        """libpq reads ahead, so it cannot tell which of the statements that were sent together gave one."""
        answers[-1].notices, self.notices = sorted(self.notices), []
        return answers


def answer_of(result):
    if result.status == Status.FATAL_ERROR:
        code, message = result.error_field(Field.SQLSTATE), result.error_field(Field.MESSAGE_PRIMARY)
        if not code:
            raise Failure(f"the connection was lost: {result.error_message.decode()}")
        return Answer(code=code.decode(), message=message.decode())
    columns = range(result.nfields)

    def value(row, column):
        return None if (found := result.get_value(row, column)) is None else found.decode()

    return Answer(
        tag=(result.command_status or b"").decode(),
        columns=[result.fname(column).decode() for column in columns],
        types=[min(result.ftype(column), FIRST_OWN_TYPE) for column in columns],
        rows=[tuple(value(row, column) for column in columns) for row in range(result.ntuples)],
    )
