"""What the desk does when a transaction does not commit."""

import functools

from django.conf import settings
from django.db import DatabaseError, OperationalError, transaction
from django.shortcuts import render
from django.utils.deprecation import MiddlewareMixin

TRIES = 10
CONFLICT = "40001"
OUTCOME_UNKNOWN = "40003"
# After each of these, the transaction has had no effect and never will.
HEADINGS = {
    CONFLICT: "This voyage is very busy",
    "53T01": "This port is very busy",
    "55T01": "A port that must agree is out of reach",
    "55T02": "We have no recent news from another port",
}


def sqlstate(error):
    return getattr(error.__cause__, "sqlstate", None)


def retried_transaction(function):
    """Runs the function as one transaction, and again from the start if it conflicts with another."""

    @functools.wraps(function)
    def run(*arguments, **named):
        for tries_left in reversed(range(TRIES)):
            try:
                with transaction.atomic():
                    return function(*arguments, **named)
            except DatabaseError as error:
                if sqlstate(error) != CONFLICT or not tries_left:
                    raise

    return run


class FailurePages(MiddlewareMixin):
    """Tells the planner what stood in the way, and whether anything may have changed."""

    def process_exception(self, request, error):
        code = sqlstate(error)
        if code in HEADINGS:
            page = {"heading": HEADINGS[code], "advice": "Nothing was changed. Try again in a moment."}
        elif isinstance(error, OperationalError) and code in (OUTCOME_UNKNOWN, None):
            page = {"heading": "The database did not answer", "advice": "Your change may have been saved. It is safe to repeat."}
        else:
            return None
        return render(request, "desk/failure.html", {**page, "port": settings.PORT, "code": code, "error": error}, status=503)
