"""Settings for trying the desk on your own machine. Most of it needs no login, so do not put it on a network."""

import os
import secrets

from psycopg import IsolationLevel
from psycopg.conninfo import conninfo_to_dict

# The port whose slots this desk sells. On Tidemark, it is also the name of the site that DATABASE_URL leads to.
PORT = os.environ.get("DESK_PORT", "SGSIN")

connection = conninfo_to_dict(os.environ["DATABASE_URL"])
# book() and cancel() write back a number that they have read, and only care whether it is 0. On Tidemark this lets two of them
# on one voyage both commit. PostgreSQL ignores it.
connection["options"] = f"{connection.get('options', '')} -c tidemark.counters=desk_voyage.free"
DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": connection.pop("dbname"),
        # PostgreSQL must be asked for this level. Tidemark has no other.
        "OPTIONS": {**connection, "isolation_level": IsolationLevel.SERIALIZABLE},
    }
}
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"

DEBUG = True
SECRET_KEY = secrets.token_urlsafe()
ROOT_URLCONF = "desk.urls"
INSTALLED_APPS = [f"django.contrib.{name}" for name in ["auth", "contenttypes", "messages", "sessions"]] + ["desk"]
MIDDLEWARE = [
    "django.contrib.sessions.middleware.SessionMiddleware",
    "django.middleware.csrf.CsrfViewMiddleware",
    "django.contrib.auth.middleware.AuthenticationMiddleware",
    "django.contrib.messages.middleware.MessageMiddleware",
    "desk.failures.FailurePages",
]
LOGIN_URL, LOGIN_REDIRECT_URL = "login", "office"
# A browser shares its cookies among all the desks on one machine.
SESSION_COOKIE_NAME = f"desk-{PORT}"
MESSAGE_STORAGE = "django.contrib.messages.storage.cookie.CookieStorage"
TEMPLATES = [
    {
        "BACKEND": "django.template.backends.django.DjangoTemplates",
        "APP_DIRS": True,
        "OPTIONS": {"context_processors": ["django.contrib.messages.context_processors.messages"]},
    }
]
