"""Loads small files into home tables, and compares the rows with what the files mean."""

from defaults import cluster, connect, not_staged, sql, tidemark, verdict


def judge(cases):
    """A case is its name, the columns, a list of them or '', the options, the file's name, a control's text, the text, and the rows of both."""
    wrong = []
    with cluster("[sites]\nA = 1\n") as (folder, sites):
        a = connect(sites["A"])
        sql(a, "SET tidemark.text_keys_name_owners = off")
        for number, (name, columns, listed, options, file_name, control, text, rows) in enumerate(cases):
            for table, data in ((f"control{number}", control), (f"case{number}", text)):
                sql(a, f"CREATE TABLE {table} ({columns})")
                with open(path := f"{folder}/{table}{file_name}", "wb") as file:
                    file.write(data.encode())
                done = tidemark(folder, "load", table + listed, path, *options)
                stored = sorted(sql(a, f"SET LOCAL tidemark.max_lag = 0; SELECT * FROM {table}"), key=str)
                is_right = stored == sorted(rows, key=str)
                if data is control and not is_right:
                    not_staged(f"the control of '{name}' gave {stored}: {done.stderr}")
                if done.returncode == 0 and not is_right:
                    print(f"{name}: {data!r} was loaded as {stored}")
                    wrong.append(name)
    verdict(bool(wrong), f"{len(wrong)} of {len(cases)} files were loaded wrongly with no error: {wrong}")
