"""A new Django project with its stock auth, sessions and admin, and one application. Usage: with_django.py URL"""

import pathlib
import subprocess
import sys
import urllib.parse

FIRST_MODELS = """
from django.conf import settings
from django.db import models

class Tag(models.Model):
    name = models.SlugField(unique=True)

class Question(models.Model):
    text = models.CharField(max_length=200)
    published = models.DateTimeField(auto_now_add=True)
    author = models.ForeignKey(settings.AUTH_USER_MODEL, null=True, on_delete=models.SET_NULL)
    tags = models.ManyToManyField(Tag, blank=True)
    details = models.JSONField(default=dict, blank=True)
    source = models.GenericIPAddressField(null=True, blank=True)
    closes = models.TimeField(null=True, blank=True)

class Choice(models.Model):
    question = models.ForeignKey(Question, on_delete=models.CASCADE)
    label = models.CharField(max_length=50)
    votes = models.PositiveIntegerField(default=0)
    note = models.TextField(blank=True)

    class Meta:
        constraints = [models.UniqueConstraint(fields=["question", "label"], name="one_of_each_label")]
"""
SECOND_MODELS = (
    FIRST_MODELS.replace("votes =", "tally =")
    .replace("note = models.TextField(blank=True)", "weight = models.DecimalField(max_digits=5, decimal_places=2, default=1)")
    .replace("max_length=50", "max_length=80")
)
ADMIN = """
from django.contrib import admin
from .models import Question

admin.site.register(Question, search_fields=["text"], list_filter=["published", "tags"], date_hierarchy="published")
"""
FIRST_USE = """
from django.contrib.auth.models import User
from django.db import IntegrityError, transaction
from django.db.models import Count, F, Sum
from django.test import Client
from polls.models import *

admin = User.objects.create_superuser("admin", password="secret")
question = Question.objects.create(text="Which port?", author=admin, details={"region": "Asia", "n": 2}, source="::1", closes="17:30")
question.tags.add(*Tag.objects.bulk_create([Tag(name="ports"), Tag(name="asia")]))
with transaction.atomic():
    question.choice_set.create(label="Singapore")
    try:
        with transaction.atomic():
            question.choice_set.create(label="Busan")
            question.choice_set.create(label="Singapore")
    except IntegrityError:
        pass
    Choice.objects.select_for_update().get(label="Singapore")
    question.choice_set.create(label="Ningbo")
try:
    with transaction.atomic():
        Choice.objects.create(question_id=999, label="Nowhere")
    raise AssertionError("a deferred foreign key was not checked")
except IntegrityError:
    pass
Choice.objects.filter(question__tags__name="asia", label__iregex="^s").update(votes=F("votes") + 3)
assert list(Choice.objects.order_by("label").values_list("label", "votes")) == [("Ningbo", 0), ("Singapore", 3)]
totals = Question.objects.annotate(n=Count("choice"), sum=Sum("choice__votes")).values_list("n", "sum")
assert list(totals) == [(2, 3)]
assert Question.objects.filter(details__region="Asia", details__n__gt=1, details__has_key="n", tags__isnull=False).distinct().count() == 1
assert Question.objects.get(source="::1", closes__hour=17, published__year__gt=2000) == question

browser = Client(headers={"host": "localhost"})
assert browser.post("/admin/login/", {"username": "admin", "password": "secret"}).status_code == 302
assert browser.post("/admin/polls/question/add/", {"text": "Which ship?", "author": admin.id, "details": "[1]"}).status_code == 302
for page, expected in [("", "Question object"), ("auth/user/", "1 user"), ("auth/user/%d/change/" % admin.id, "Can add question"),
                       ("polls/question/?q=SHIP", "1 result")]:
    assert expected in browser.get("/admin/" + page).content.decode(), page
assert browser.post("/admin/logout/").status_code == 200
"""
SECOND_USE = """
from polls.models import *

assert list(Choice.objects.order_by("label").values_list("tally", "weight")) == [(0, 1), (3, 1)]
Question.objects.filter(text="Which port?").delete()
assert not Choice.objects.exists()
"""


def run(*words, answers=""):
    return subprocess.run([sys.executable, *words], input=answers, text=True, stdout=subprocess.PIPE, check=True).stdout


url = urllib.parse.urlparse(sys.argv[1])
database = dict(NAME=url.path[1:], USER=url.username, PASSWORD=url.password, HOST=url.hostname, PORT=url.port)
run("-m", "django", "startproject", "mysite", ".")
run("manage.py", "startapp", "polls")
with open("mysite/settings.py", "a") as settings:
    print("INSTALLED_APPS += ['polls']", file=settings)
    print("DATABASES =", {"default": dict(database, ENGINE="django.db.backends.postgresql")}, file=settings)
pathlib.Path("polls/admin.py").write_text(ADMIN)
for models, use in [(FIRST_MODELS, FIRST_USE), (SECOND_MODELS, SECOND_USE)]:
    pathlib.Path("polls/models.py").write_text(models)
    run("manage.py", "makemigrations", "polls", answers="y\n")  # Yes, `votes` was renamed.
    run("manage.py", "migrate")
    run("manage.py", "shell", "--command", use)

schema = run("manage.py", "inspectdb")
for line in [
    "id = models.BigAutoField(primary_key=True)",
    "label = models.CharField(max_length=80)",
    "tally = models.IntegerField()",
    "weight = models.DecimalField(max_digits=5, decimal_places=2)",
    "question = models.ForeignKey('PollsQuestion', models.DO_NOTHING)",
    "unique_together = (('question', 'label'),)",
    "username = models.CharField(unique=True, max_length=150)",
    "session_key = models.CharField(primary_key=True, max_length=40)",
    "source = models.GenericIPAddressField(blank=True, null=True)",
]:
    assert line in schema, f"{line} is not in\n{schema}"
assert "note =" not in schema
run("manage.py", "dumpdata", "--output", "all.json")
run("manage.py", "flush", "--no-input")
run("manage.py", "loaddata", "all.json")
run("manage.py", "migrate", "polls", "zero")
