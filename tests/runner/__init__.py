"""What `tests/run` and `tests/defects/run` share. README.md beside this file says how tests are scheduled."""
